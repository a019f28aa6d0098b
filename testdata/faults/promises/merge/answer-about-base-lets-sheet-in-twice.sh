#!/usr/bin/env bash
# A211. Ann's plain sheet corrects one row by its id, and has 20 new rows. Bob later corrects that one row again.
# Ann imports the same sheet once more, is asked only about Bob's value, and gives the first answer that is offered.
# Right: the 20 rows are there once, or she is asked about them. Control: Bob corrects nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
{ echo id,site,species,n; echo 1,A,owl,5; for i in $(seq 20); do echo ",B,sp$i,$((i + 10))"; done; } >sheet.csv
must on ann import birds "$PWD/sheet.csv" --update --base now; must on ann sync -m sheet; hears bob
! triggered || save bob "UPDATE birds SET n = 6 WHERE id = 1"
hears ann
run on ann import birds "$PWD/sheet.csv" --update
if refused "which version"; then
  run on ann import birds "$PWD/sheet.csv" --update --base "$(awk '$1 == "--base" { print $2; exit }' <<<"$said")"
fi
! refused "same-as" && ((code != 3)) || right "it asks"
((code == 0)) || broke "the import failed"
asks ann sync -m again
want "the rows" "$(ask ann "SELECT count(*) FROM birds")" 21
