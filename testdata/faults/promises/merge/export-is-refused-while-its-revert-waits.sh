#!/usr/bin/env bash
# F140. Bob's revert of Ann's import is held. Ann adds a row to her file, and imports it again.
# Right: it is refused with the reason, and changes nothing. Once the revert is accepted, each row comes in once.
# Control: she waits for the review.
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
hears ann
echo ",A,coot,7," >>ann.csv
if triggered; then
  must on ann hash; before=$said
  run on ann import birds "$PWD/ann.csv" --update; refused "revert waits" || wrong "the file is not refused"
  [ "$(on ann hash)" = "$before" ] || wrong "the refusal changed the tables"
fi
must on office review --accept "$(waiting)"; hears office ann
must on ann import birds "$PWD/ann.csv" --update
want "the rows" "$(ask ann "SELECT count(*) FROM birds")" 22
