#!/usr/bin/env bash
# M54. The office drops sites, makes it again and types its rows in. In a later commit it renames the table. Ann notes that the weir is dry.
# Expected: one table of sites, whichever side is taken. Control: the office only renames the table.
. "$(dirname "$0")/../lib.sh"
make="CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL)"
start "$make" ann
[ "$CONTROL" = 1 ] || send office "DROP TABLE sites; $make; INSERT INTO sites VALUES (3, 'ford', NULL)"
send office "ALTER TABLE sites RENAME TO places"
edit ann "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
quiet ann pull || must on ann resolve --ours
gives ann "SELECT group_concat(name, ' ') FROM sqlite_schema WHERE name IN ('sites', 'places')" places sites
