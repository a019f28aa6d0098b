#!/usr/bin/env bash
# M55. The office gives sites its first key, and refills it with new numbers in the same commit.
# Ben notes that the weir is deep. Expected: his note is at the weir, or waits. Control: the sites keep their numbers.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
send office "CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites; ALTER TABLE sites ADD PRIMARY KEY (id)
  ; INSERT INTO sites SELECT $(pick "4 - id" id), name, note FROM backup; DROP TABLE backup"
lands_or_waits ben "SELECT name FROM sites WHERE note = 'deep'" weir
