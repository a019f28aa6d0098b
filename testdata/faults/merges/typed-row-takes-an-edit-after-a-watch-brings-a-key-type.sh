#!/usr/bin/env bash
# M86, P45. Ann deletes the weir and types the spring in as site 1. Before she commits, sync --watch brings a new type for the key. A query then brings the weir back as site 4.
# The office notes that the weir is dry. Expected: the note is on the weir, or her work waits. Control: another column gets the new type.
# timed
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT, depth INTEGER); INSERT INTO sites (id, name) VALUES (1, 'weir'), (2, 'ford')" ann
enter ann "CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites WHERE id = 1; INSERT INTO sites (id, name) VALUES (1, 'spring')"
send office "ALTER TABLE sites ALTER COLUMN $(pick id depth) TYPE TEXT"
refresh ann
send office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
edit ann "INSERT INTO sites SELECT 4, name, note, depth FROM backup WHERE id = 1; DROP TABLE backup"
lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir
