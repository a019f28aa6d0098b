#!/usr/bin/env bash
# M228. T146, but the same person imports the next list on another laptop.
# Right (model-labelled): it asks, or keeps the correction. In the control the import is committed before it is corrected.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE homes (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO homes VALUES (1, 1), (2, 2)"
lines list.csv id,n 1,1 2,200 3,3; must on office import homes "$W/list.csv" --update
triggered || must on office commit -m list
save office "UPDATE homes SET n = 2 WHERE id = 2"
mkdir second; cd second; must "$T" clone "$W/host" office
CONTROL= # a refusal is right in both
echo 4,4 >>"$W/list.csv"
imports_or_asks '--base' office homes "$W/list.csv" --update
want "the second home" "$(ask office "SELECT n FROM homes WHERE id = 2")" 2
