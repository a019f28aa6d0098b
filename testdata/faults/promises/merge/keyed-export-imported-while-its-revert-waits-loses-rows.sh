#!/usr/bin/env bash
# T141. F140, in a table whose rows have keys of their own. Ann's export has 20 new rows and one wrong edit. She reverts its
# import, and most-rows holds that. She mends the file and imports it. The office accepts the revert, and she imports it once more.
# Right (model-labelled): the 20 rows are there, or something asks. Control: the office accepts before she imports.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO birds VALUES ('owl', 1)" ann
rules most-rows 10; hears ann
accepts() {
  hears office; run on office review --accept "$(waiting)"
  ((code == 0)) || right "the review asks"
  hears office ann
}
must on ann export birds "$PWD/ann.csv"
sed -i 's/^owl,1,/owl,100,/' ann.csv
for i in $(seq 20); do echo "sp$i,$i,"; done >>ann.csv
must on ann import birds "$PWD/ann.csv" --update; must on ann commit -m Monday; monday=$(last ann); hears ann
must on ann revert "$monday"; exits 3 on ann sync
triggered || accepts
sed -i 's/^owl,100,/owl,1,/' ann.csv
run on ann import birds "$PWD/ann.csv" --update
! { triggered && refused "same-as|waits"; } || right "it asks"
((code == 0)) || broke "the import failed"
asks ann sync -m again
! triggered || accepts
asks ann import birds "$PWD/ann.csv" --update; asks ann sync -m "once more"; hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 21
