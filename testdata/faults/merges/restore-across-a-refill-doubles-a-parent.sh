#!/usr/bin/env bash
# M65. The office refills sites with each number one higher, and later restores the old numbers. Ann, who has the new numbers, adds a sample at the marsh.
# Expected: no answer deletes the restored rows. She enters her sample again, and there is one marsh. Control: the office renumbers with UPDATE.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites)" ann
must on office tag before
refill="CREATE TABLE stage AS SELECT * FROM sites; DELETE FROM sites; INSERT INTO sites SELECT id + 1, name FROM stage; DROP TABLE stage"
send office "$(pick "$refill" "UPDATE sites SET id = id + 11; UPDATE sites SET id = id - 10")"
must on ann sync
must on office restore --from before
must on office sync -m "The old numbers"
edit ann "INSERT INTO samples VALUES ('S1', 3)"
clashing ann pull
if triggered; then
  exits 1 on ann resolve --ours; must on ann resolve --theirs
  enter ann "INSERT INTO samples SELECT 'S1', id FROM sites WHERE name = 'marsh'"
else
  must on ann resolve --ours
fi
gives ann "SELECT name FROM sites ORDER BY name" "marsh weir"
gives ann "SELECT label, name FROM samples JOIN sites ON site = id" S1,marsh
