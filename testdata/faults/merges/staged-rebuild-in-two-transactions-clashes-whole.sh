#!/usr/bin/env bash
# M35. The office corrects a site, and rebuilds the table through a staging table before it commits. The drop and the filling are two commands.
# Ben notes that the weir is deep. Expected: his note lands. Control: they are one command.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
drop="CREATE TABLE staging AS SELECT * FROM sites; DROP TABLE sites"
fill="CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT); INSERT INTO sites SELECT * FROM staging; DROP TABLE staging"
enter office "UPDATE sites SET name = 'bog' WHERE id = 3"
if [ "$CONTROL" = 1 ]; then send office "$drop; $fill"; else enter office "$drop"; send office "$fill"; fi
lands_with ben "SELECT name FROM sites WHERE note = 'deep'" weir
