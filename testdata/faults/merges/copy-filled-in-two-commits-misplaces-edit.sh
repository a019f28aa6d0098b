#!/usr/bin/env bash
# M43. The office commits a copy with one site, then copies the others with new numbers, and then puts the copy in the table's place.
# Ben notes that the weir is deep. Expected: his note is at the weir, or waits. Control: the sites keep their numbers.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
edit office "CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO new SELECT * FROM sites WHERE id = 2"
edit office "INSERT INTO new SELECT $(pick "4 - id" id), name, note FROM sites WHERE id <> 2"
send office "DROP TABLE sites; ALTER TABLE new RENAME TO sites"
lands_or_waits ben "SELECT name FROM sites WHERE note = 'deep'" weir
