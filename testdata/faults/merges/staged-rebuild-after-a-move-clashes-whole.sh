#!/usr/bin/env bash
# M35. The office renumbers the marsh, and rebuilds the table through a staging table before it commits. Ben notes that the weir is deep.
# Expected: his note lands. Control: the new number is committed first.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
$(pick enter edit) office "UPDATE sites SET id = 9 WHERE id = 3"
send office "CREATE TABLE staging AS SELECT * FROM sites; DROP TABLE sites;
  CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT); INSERT INTO sites SELECT * FROM staging; DROP TABLE staging"
lands_with ben "SELECT name FROM sites WHERE note = 'deep'" weir
