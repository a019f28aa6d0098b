#!/usr/bin/env bash
# A200. The office rejects Bob's revert of Ann's import, and then deletes one of her rows. She imports her file again.
# Right: that row stays deleted. Control: Bob's slip is a DELETE.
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
must on office review --reject "$(waiting)" -m "Those rows are real"
save office "DELETE FROM birds WHERE species = 'sp3'"; hears ann
echo ",A,coot,7," >>ann.csv
must on ann import birds "$PWD/ann.csv" --update
want "the rows" "$(ask ann "SELECT count(*) FROM birds")" 21
