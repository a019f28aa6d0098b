#!/usr/bin/env bash
# M43. The office commits a backup of the sites and an empty table, then puts that in their place, and then fills it with new numbers.
# Ben notes that the weir is deep. Expected: his note is at the weir, or waits. Control: the sites keep their numbers.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
edit office "CREATE TABLE backup AS SELECT * FROM sites; CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT)"
edit office "DROP TABLE sites; ALTER TABLE new RENAME TO sites"
send office "INSERT INTO sites SELECT $(pick "4 - id" id), name, note FROM backup; DROP TABLE backup"
lands_or_waits ben "SELECT name FROM sites WHERE note = 'deep'" weir
