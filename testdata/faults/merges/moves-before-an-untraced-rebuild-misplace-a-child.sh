#!/usr/bin/env bash
# M62. The office exchanges the numbers of two sites with UPDATE. Before it commits, it rebuilds sites through a staging table, and puts the numbers back on the way.
# Ann, away, adds a sample at the weir. Expected: it is at the weir, or waits. Never at the marsh. Control: the office commits between the two.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON UPDATE CASCADE)" ann
$(pick enter edit) office "UPDATE sites SET id = id + 10; UPDATE sites SET id = 13 - id"
send office "PRAGMA foreign_keys = OFF; CREATE TABLE stage AS SELECT * FROM sites;
CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO new SELECT 3 - id, name FROM stage;
DROP TABLE stage; DROP TABLE sites; ALTER TABLE new RENAME TO sites; PRAGMA foreign_keys = ON"
edit ann "INSERT INTO samples VALUES ('S1', 1)"
lands_or_waits ann "SELECT name FROM samples JOIN sites ON site = sites.id" weir
