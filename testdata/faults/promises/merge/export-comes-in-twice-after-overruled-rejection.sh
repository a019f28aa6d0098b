#!/usr/bin/env bash
# A209. Ann's export has three new rows, which a lock holds. The office rejects them while Bob, the other curator, accepts
# them, and a review lets Bob's decision stand. The lock is lifted, and Ann imports her file again with one more row.
# Right: only that row comes in, or the import asks. Control: the office rejects nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
rules curators office@example.org,bob@example.org locked birds; hears ann
must on ann export birds "$PWD/ann.csv"
printf ',B,tit,30,\n,B,wren,11,\n,B,crow,80,\n' >>ann.csv
must on ann import birds "$PWD/ann.csv" --update; exits 3 on ann sync -m Monday; hears bob office
branch=$(waiting); must on bob review --accept "$branch"
if triggered; then
  must on office review --reject "$branch" -m no; hears office
  exits 3 on bob sync; answers theirs
fi
hears bob office; must on office rule locked sites; must on office sync -m unlock; hears ann
given "the rows" "$(ask ann "SELECT count(*) FROM birds")" 4
echo ",A,coot,7," >>ann.csv
run on ann import birds "$PWD/ann.csv" --update
! refused "same-as" && ((code != 3)) || right "it asks"
((code == 0)) || broke "the import failed"
asks ann sync -m Friday
want "the rows" "$(ask ann "SELECT count(*) FROM birds")" 5
