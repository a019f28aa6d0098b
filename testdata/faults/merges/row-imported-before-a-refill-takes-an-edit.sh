#!/usr/bin/env bash
# M61. Ann empties sites in a commit that she undoes, puts the spring in as site 1, and brings the others back one number higher.
# The office has noted that the weir is dry. Expected: the note is on the weir, or her work waits. Control: she renumbers with UPDATE.
. "$(dirname "$0")/../lib.sh"
by_undo() { edit ann "DELETE FROM sites; INSERT INTO sites VALUES (1, 'spring', NULL)"; must on ann undo; }
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL)" ann
send office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
enter ann "CREATE TABLE backup AS SELECT * FROM sites"
[ "$CONTROL" = 1 ] || by_undo
edit ann "$(pick "INSERT INTO sites SELECT id + 1, name, note FROM backup" "UPDATE sites SET id = id + 10"); DROP TABLE backup"
lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir
