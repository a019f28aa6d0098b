#!/usr/bin/env bash
# M78, P45. In one commit Ann deletes the weir, makes the key a text, types the spring in as site 1, and takes the weir back from a backup as site 4.
# The office has noted that the weir is dry. Expected: the note is on the weir, or her work waits. Never on the spring. Control: the key keeps its type.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL)" ann
send office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
edit ann "CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites WHERE id = 1; $(pick "ALTER TABLE sites ALTER COLUMN id TYPE TEXT;" "")
  INSERT INTO sites VALUES (1, 'spring', NULL); INSERT INTO sites SELECT 4, name, note FROM backup WHERE id = 1; DROP TABLE backup"
lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir
