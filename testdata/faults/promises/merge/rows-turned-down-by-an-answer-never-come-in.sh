#!/usr/bin/env bash
# A210. Ann's export has two new rows at a site that Bob has deleted, and the office turns them down with resolve --ours.
# The office then reverts the deletion, and Ann imports her file again.
# Right: the two rows come in, or the import asks. Control: the office uses review --reject.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
must on ann export birds "$PWD/ann.csv"
printf ',B,tit,30,\n,B,wren,11,\n,A,crow,80,\n' >>ann.csv
edit bob "DELETE FROM sites WHERE code = 'B'"; slip=$(last bob); hears bob
must on ann import birds "$PWD/ann.csv" --update; exits 3 on ann sync -m Monday; hears office
if triggered; then answers ours; else must on office review --reject "$(waiting)" -m "No such site"; fi
must on office revert "$slip"; hears office ann
run on ann import birds "$PWD/ann.csv" --update
! refused "same-as" && ((code != 3)) || right "it asks"
((code == 0)) || broke "the import failed"
want "the rows" "$(ask ann "SELECT count(*) FROM birds")" 4
