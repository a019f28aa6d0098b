#!/usr/bin/env bash
# M75. Ann drops sites, makes it again and types the spring in as site 1. She commits, takes that back with `undo`, and fills in the others from a list, one number higher.
# The office has noted that the weir is dry. Expected: the note is on the weir, or her work waits. Never on the spring. Control: no commit and no undo.
. "$(dirname "$0")/../lib.sh"
table="CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT)"
start "$table; INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
  CREATE TABLE list (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO list VALUES (2, 'weir'), (3, 'ford')" ann
send office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
enter ann "DROP TABLE sites; $table; INSERT INTO sites VALUES (1, 'spring', NULL)"
[ "$CONTROL" = 1 ] || { must on ann commit -m "Too early"; must on ann undo; }
edit ann "INSERT INTO sites (id, name) SELECT * FROM list"
lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir
