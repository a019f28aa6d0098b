#!/usr/bin/env bash
# M90, P45. Ann deletes the weir and types the spring in as site 1. Before she commits, sync --watch brings the office's note that the weir is dry.
# A query then brings the weir back as site 4. Expected: the note is on the weir, or her work waits. Control: the watch runs before the note is written.
# timed
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites (id, name) VALUES (1, 'weir'), (2, 'ford')" ann
enter ann "CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites WHERE id = 1; INSERT INTO sites (id, name) VALUES (1, 'spring')"
[ "$CONTROL" != 1 ] || refresh ann
send office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
[ "$CONTROL" = 1 ] || refresh ann
edit ann "INSERT INTO sites SELECT 4, name, note FROM backup WHERE id = 1; DROP TABLE backup"
lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir
