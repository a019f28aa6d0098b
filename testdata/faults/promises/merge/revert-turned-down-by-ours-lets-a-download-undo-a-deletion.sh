#!/usr/bin/env bash
# T145. Ann reverts a download by a slip. most-rows holds that, and the office keeps all the rows with resolve --ours.
# It then deletes a test submission. The expected result is model-labelled.
# Right: the next download leaves it deleted. Control: the office uses review --reject.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (species TEXT PRIMARY KEY, n INTEGER)" ann
rules most-rows 10; hears ann
printf 'species,n\nowl,1\n' >d.csv; must on ann import birds "$PWD/d.csv" --source f; must on ann sync -m Sunday
for i in $(seq 20); do echo "sp$i,$i"; done >>d.csv
must on ann import birds "$PWD/d.csv" --source f; must on ann commit -m Monday; monday=$(last ann); hears ann
must on ann revert "$monday"; exits 3 on ann sync
hears office
if triggered; then exits 3 on office review "$(waiting)"; must on office resolve --ours; else must on office review --reject "$(waiting)" -m no; fi
must on office sync -m review
given "the rows" "$(ask office "SELECT count(*) FROM birds")" 21
save office "DELETE FROM birds WHERE species = 'sp3'"; hears ann
asks ann import birds "$PWD/d.csv" --source f; asks ann sync -m Tuesday; hears office
want "the deleted rows that are back" "$(ask office "SELECT count(*) FROM birds WHERE species = 'sp3'")" 0
