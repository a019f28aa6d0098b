#!/usr/bin/env bash
# M226. T130, but the next list has another name than the large load.
# Right (model-labelled): it asks, or keeps the correction. In the control no file comes between the two.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
{ echo id,people; seq 200000 | sed 's/$/,400/'; } >monday.csv
must on office import homes "$W/monday.csv" --key id
edit office "UPDATE homes SET people = 4 WHERE id = 1"
edit office "INSERT INTO homes VALUES (-1, 2)"
if triggered; then lines other.csv id,people -1,3; load homes "$W/other.csv" --update; fi
CONTROL= # a refusal is right in both
{ cat monday.csv; echo 0,5; } >tuesday.csv
imports_or_asks '--base' office homes "$W/tuesday.csv" --update
want "the first home" "$(ask office "SELECT people FROM homes WHERE id = 1")" 4
