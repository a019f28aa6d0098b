#!/usr/bin/env bash
# M29. The office commits a copy of the sites. It then empties the table, and fills it from the copy with other numbers. Ben notes that the ford is deep.
# Expected: the note is on the ford, or waits. Control: the copy is not committed.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'ford'"
$(pick edit enter) office "CREATE TABLE backup AS SELECT * FROM sites"
send office "DELETE FROM sites; INSERT INTO sites SELECT id + 1, name, note FROM backup; DROP TABLE backup"
lands_or_waits ben "SELECT name FROM sites WHERE note = 'deep'" ford
