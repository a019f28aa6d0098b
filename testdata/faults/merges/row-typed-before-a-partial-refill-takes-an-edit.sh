#!/usr/bin/env bash
# M61. Ann deletes the weir, types the spring in as site 1, and brings the weir back from a backup as site 4. The office has noted that the weir is dry.
# Expected: the note is on the weir, or her work waits. Never on the spring. Control: she renumbers the weir with UPDATE.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ann
send office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
enter ann "CREATE TABLE backup AS SELECT * FROM sites; $(pick "DELETE FROM sites" "UPDATE sites SET id = 4") WHERE id = 1"
enter ann "DELETE FROM sites WHERE id = 3"
enter ann "INSERT INTO sites VALUES (1, 'spring', NULL)"
edit ann "INSERT OR IGNORE INTO sites SELECT 4, name, note FROM backup WHERE id = 1; DROP TABLE backup"
lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir
