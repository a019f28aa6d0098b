#!/usr/bin/env bash
# M43. The office empties the sites and refills them from a backup in two statements. The second gives new numbers.
# Ben notes that the weir is deep. Expected: his note is at the weir, or waits. Control: the sites keep their numbers.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
kept="INSERT INTO sites SELECT * FROM backup WHERE id = 2"
renumbered="INSERT INTO sites SELECT $(pick "4 - id" id), name, note FROM backup WHERE id <> 2"
send office "CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites; $kept; $renumbered; DROP TABLE backup"
lands_or_waits ben "SELECT name FROM sites WHERE note = 'deep'" weir
