#!/usr/bin/env bash
# M61. Ann deletes the weir, keeps the marsh, types the spring in as site 1, commits and undoes that. She then brings the weir back as site 4.
# The office has noted that the weir is dry. Expected: the note is on the weir, or her work waits. Control: she doesn't commit in between.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL)" ann
send office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
$(pick edit enter) ann "CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites WHERE id = 1; INSERT INTO sites VALUES (1, 'spring', NULL)"
[ "$CONTROL" = 1 ] || must on ann undo
edit ann "INSERT INTO sites SELECT 4, name, note FROM backup WHERE id = 1; DROP TABLE backup"
lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir
