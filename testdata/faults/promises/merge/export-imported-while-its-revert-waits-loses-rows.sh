#!/usr/bin/env bash
# F140. Ann's export has 20 new rows and one wrong edit. She reverts its import, and most-rows holds that. She mends the
# file, imports it again and syncs. The office then accepts the revert. The expected result is model-labelled.
# Right: the 20 rows are there once, or the import or the review asks. Control: the office accepts before she imports.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, species TEXT, n INTEGER); INSERT INTO birds VALUES (1, 'owl', 1)" ann
rules most-rows 10; hears ann
accepts() {
  hears office; run on office review --accept "$(waiting)"
  ((code == 0)) || right "the review asks"
  hears office ann
}
must on ann export birds "$PWD/ann.csv"
sed -i 's/^1,owl,1,/1,owl,100,/' ann.csv
for i in $(seq 20); do echo ",sp$i,$i,"; done >>ann.csv
must on ann import birds "$PWD/ann.csv" --update; must on ann commit -m Monday; monday=$(last ann); hears ann
must on ann revert "$monday"; exits 3 on ann sync
triggered || accepts
sed -i 's/^1,owl,100,/1,owl,1,/' ann.csv
run on ann import birds "$PWD/ann.csv" --update
! refused "same-as|waits" || right "it asks"
((code == 0)) || broke "the import failed"
asks ann sync -m again
! triggered || accepts
hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 21
