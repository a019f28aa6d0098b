#!/usr/bin/env bash
# M55. The office adds the year to the key of sites, and refills them with new numbers in the same commit.
# Ben notes that the weir is deep. Expected: his note is at the weir, or waits. Control: the sites keep their numbers.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
widen="ALTER TABLE sites ADD COLUMN year INTEGER NOT NULL DEFAULT 2026; ALTER TABLE sites DROP PRIMARY KEY; ALTER TABLE sites ADD PRIMARY KEY (id, year)"
send office "CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites; $widen
  ; INSERT INTO sites SELECT $(pick "4 - id" id), name, note, 2026 FROM backup; DROP TABLE backup"
lands_or_waits ben "SELECT name FROM sites WHERE note = 'deep'" weir
