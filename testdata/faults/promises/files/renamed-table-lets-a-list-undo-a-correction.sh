#!/usr/bin/env bash
# T166. F15, but the table is renamed before the next list.
# Right (model-labelled): the next list asks, or keeps the correction. In the control it keeps its name.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines list.csv id,n 1,1; load homes "$W/list.csv" --key id
lines list.csv id,n 1,1 2,400; must on office import homes "$W/list.csv" --update
edit office "UPDATE homes SET n = 4 WHERE id = 2"
name=$(pick households homes)
! triggered || edit office "ALTER TABLE homes RENAME TO $name"
CONTROL= # a refusal is right in both
echo 3,3 >>list.csv
imports_or_asks '--base' office "$name" "$W/list.csv" --update
want "the second home" "$(ask office "SELECT n FROM $name WHERE id = 2")" 4
