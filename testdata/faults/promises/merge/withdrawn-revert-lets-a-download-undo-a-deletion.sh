#!/usr/bin/env bash
# T143. Ann reverts a download by a slip. most-rows holds that, and she withdraws it, so the rows never left. The office
# deletes a test submission. The expected result is model-labelled.
# Right: the next download leaves it deleted. Control: the office rejects the revert instead.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (species TEXT PRIMARY KEY, n INTEGER)" ann
rules most-rows 10; hears ann
printf 'species,n\nowl,1\n' >d.csv; must on ann import birds "$PWD/d.csv" --source f; must on ann sync -m Sunday
for i in $(seq 20); do echo "sp$i,$i"; done >>d.csv
must on ann import birds "$PWD/d.csv" --source f; must on ann commit -m Monday; monday=$(last ann); hears ann
must on ann revert "$monday"; exits 3 on ann sync
if triggered; then must on ann revert "origin/$(waiting)"; else hears office; must on office review --reject "$(waiting)" -m no; fi
hears office ann office
given "the rows" "$(ask office "SELECT count(*) FROM birds")" 21
save office "DELETE FROM birds WHERE species = 'sp3'"; hears ann
asks ann import birds "$PWD/d.csv" --source f; asks ann sync -m Tuesday; hears office
want "the deleted rows that are back" "$(ask office "SELECT count(*) FROM birds WHERE species = 'sp3'")" 0
