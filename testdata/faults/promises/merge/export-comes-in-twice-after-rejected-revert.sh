#!/usr/bin/env bash
# A200. Ann adds 20 rows to her export, and imports it. Bob reverts that by a slip, most-rows holds his revert, and the
# office rejects it. Ann adds one more row to her file, and imports it again.
# Right: only the new row comes in, or the import asks. Control: Bob's slip is a DELETE.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
rules most-rows 10; hears ann
must on ann export birds "$PWD/ann.csv"
for i in $(seq 20); do echo ",A,sp$i,$i,"; done >>ann.csv
must on ann import birds "$PWD/ann.csv" --update; must on ann commit -m Monday; monday=$(last ann); hears ann bob
if triggered; then must on bob revert "$monday"; else edit bob "DELETE FROM birds WHERE id > 1"; fi
exits 3 on bob sync; hears office
must on office review --reject "$(waiting)" -m "Those rows are real"; hears office ann
given "the rows" "$(ask ann "SELECT count(*) FROM birds")" 21
echo ",A,coot,7," >>ann.csv
run on ann import birds "$PWD/ann.csv" --update
! refused "same-as" || right "it asks"
((code == 0)) || broke "the import failed"
asks ann sync -m Friday; hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 22
