#!/usr/bin/env bash
# A201. Two of the three new rows in Ann's export wait, since Bob has deleted their site. She withdraws them, he reverts
# his slip, and she imports her file twice more. Right: each row is there once. Control: the office rejects the two.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
must on ann export birds "$PWD/ann.csv"
printf ',B,tit,30,\n,B,wren,11,\n,A,crow,80,\n' >>ann.csv
edit bob "DELETE FROM sites WHERE code = 'B'"; slip=$(last bob); hears bob
must on ann import birds "$PWD/ann.csv" --update; exits 3 on ann sync -m Monday; hears office
if triggered; then must on ann revert "origin/$(waiting)"; else must on office review --reject "$(waiting)" -m no; fi
hears office ann bob; must on bob revert "$slip"; hears bob ann
for _ in 1 2; do must on ann import birds "$PWD/ann.csv" --update; done
want "the rows" "$(ask ann "SELECT count(*) FROM birds")" 4
