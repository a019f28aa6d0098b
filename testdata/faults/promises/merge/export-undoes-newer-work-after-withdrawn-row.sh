#!/usr/bin/env bash
# A201, with typed keys. Ann's export corrects two depths, and one clashes, so she withdraws it with revert origin/BRANCH.
# Bob finds her other depth wrong, and puts the old one back. Ann corrects a name in her file, and imports it again.
# Right: Bob's depth stays, or the import asks about it. Control: the office rejects what waits.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
must on ann export sites "$PWD/ann.csv"
sed -i -E 's/^A,weir,[^,]*/A,weir,1.5/; s/^B,ford,[^,]*/B,ford,20.5/' ann.csv
save bob "UPDATE sites SET depth = 1.25 WHERE code = 'A'"
must on ann import sites "$PWD/ann.csv" --update; exits 3 on ann sync -m Monday; hears office
if triggered; then must on ann revert "origin/$(waiting)"; else must on office review --reject "$(waiting)" -m no; fi
hears office ann bob
save bob "UPDATE sites SET depth = 2 WHERE code = 'B'"; hears ann
sed -i 's/^A,weir,1.5/A,old weir,1.25/' ann.csv
run on ann import sites "$PWD/ann.csv" --update
! refused "same-as" && ((code != 3)) || right "it asks"
((code == 0)) || broke "the import failed"
asks ann sync -m Friday
want "the ford's depth" "$(ask ann "SELECT depth FROM sites WHERE code = 'B'")" 2.0
