#!/usr/bin/env bash
# T174. Ann's revert of a download is held. The office reverts the same commit itself, and that lands, so the rows are gone.
# Right (model-labelled): the next download comes in, since the table has none of the reverted rows. Control: the office accepts her revert.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (species TEXT PRIMARY KEY, n INTEGER)" ann
rules most-rows 10; hears ann
printf 'species,n\nowl,1\n' >d.csv; must on ann import birds "$PWD/d.csv" --source f; must on ann sync -m Sunday
for i in $(seq 20); do echo "sp$i,$i"; done >>d.csv
must on ann import birds "$PWD/d.csv" --source f; must on ann commit -m Monday; monday=$(last ann); hears ann
must on ann revert "$monday"; exits 3 on ann sync; hears office
if triggered; then must on office revert "$monday"; else must on office review --accept "$(waiting)"; fi
hears office ann
given "the rows" "$(ask ann "SELECT count(*) FROM birds")" 1
echo coot,3 >>d.csv; run on ann import birds "$PWD/d.csv" --source f
((code == 0)) || wrong "the download is refused"
asks ann sync -m Tuesday; hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 22
