#!/usr/bin/env bash
# A200. Bob's revert of Ann's import is held, and the office accepts it. Ann adds a row to her file, and imports it again.
# Right: each row is there once. Control: the office rejects the revert.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
rules most-rows 10; hears ann
must on ann export birds "$PWD/ann.csv"
for i in $(seq 20); do echo ",A,sp$i,$i,"; done >>ann.csv
must on ann import birds "$PWD/ann.csv" --update; must on ann commit -m Monday; monday=$(last ann); hears ann bob
must on bob revert "$monday"
exits 3 on bob sync; hears office
if triggered; then must on office review --accept "$(waiting)"; else must on office review --reject "$(waiting)" -m no; fi
hears office ann
echo ",A,coot,7," >>ann.csv
must on ann import birds "$PWD/ann.csv" --update
want "the rows" "$(ask ann "SELECT count(*) FROM birds")" 22
