#!/usr/bin/env bash
# T142. Ann reverts a download, and most-rows holds that. The nightly job imports the same submissions before the office
# accepts the revert, and again afterwards. The expected result is model-labelled.
# Right: all the server's submissions are then in the table, or something asks. Control: no job runs while the revert waits.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (species TEXT PRIMARY KEY, n INTEGER)" ann
rules most-rows 10; hears ann
night() {
  run on ann import birds "$PWD/d.csv" --source f
  ! { triggered && refused "same-as|waits"; } || right "it asks"
  ((code == 0)) || wrong "the import failed"
  asks ann sync -m night
}
printf 'species,n\nowl,1\n' >d.csv; night
for i in $(seq 20); do echo "sp$i,$i"; done >>d.csv
must on ann import birds "$PWD/d.csv" --source f; must on ann commit -m Monday; monday=$(last ann); hears ann
must on ann revert "$monday"; exits 3 on ann sync
! triggered || night
hears office; run on office review --accept "$(waiting)"
((code == 0)) || right "the review asks"
hears office ann
echo coot,2 >>d.csv; night; hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 22
