#!/usr/bin/env bash
# M79, M61, P45. In one script Ann deletes the weir, types the spring in as site 1, makes an index, and takes the weir back from a backup as site 4.
# The office has noted that the weir is dry. Expected: the note is on the weir, or her work waits. Never on the spring. Control: she makes no index.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL)" ann
send office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
edit ann "CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites WHERE id = 1; INSERT INTO sites VALUES (1, 'spring', NULL);
  $(pick "CREATE INDEX names ON sites (name);" "") INSERT INTO sites SELECT 4, name, note FROM backup WHERE id = 1; DROP TABLE backup"
lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir
