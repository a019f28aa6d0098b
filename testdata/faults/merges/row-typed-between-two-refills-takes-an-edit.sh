#!/usr/bin/env bash
# M69. In one commit Ann empties sites, takes the ford back from a backup as it was, types the spring in as site 1, and takes the weir back as site 4.
# The office has noted that the weir is dry. Expected: the note is on the weir, or her work waits. Never on the spring. Control: she takes the ford back last.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL)" ann
send office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
ford="INSERT INTO sites SELECT * FROM backup WHERE id = 2;"
edit ann "CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites; $(pick "$ford" "")
  INSERT INTO sites VALUES (1, 'spring', NULL); INSERT INTO sites SELECT 4, name, note FROM backup WHERE id = 1; $(pick "" "$ford") DROP TABLE backup"
lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir
