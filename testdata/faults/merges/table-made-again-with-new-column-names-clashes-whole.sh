#!/usr/bin/env bash
# M73. The office commits a backup of sites. It then drops the table, makes it again with French names for its columns, and fills it from the backup, every row as it was.
# Ben notes that the weir is deep. Expected: his sync lands. Control: one column keeps its name.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL)" ben
commit ben "UPDATE sites SET note = 'deep' WHERE id = 1"
commit office "CREATE TABLE backup AS SELECT * FROM sites"
land office "DROP TABLE sites; CREATE TABLE sites ($(pick numero id) INTEGER PRIMARY KEY, nom TEXT, remarque TEXT); INSERT INTO sites SELECT * FROM backup"
lands ben "SELECT nom FROM sites WHERE remarque = 'deep'" weir
