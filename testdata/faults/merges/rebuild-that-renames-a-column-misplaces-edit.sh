#!/usr/bin/env bash
# M29. The office renumbers the sites by name through a subquery, and calls the column name "title" in the copy. Ben notes that the ford is deep.
# Expected: the note is on the ford, or waits. Control: the column keeps its name.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'ford'"
column=$(pick title name)
send office "CREATE TABLE new (id INTEGER PRIMARY KEY, $column TEXT, note TEXT);
  INSERT INTO new SELECT * FROM (SELECT row_number() OVER (ORDER BY name), name, note FROM sites);
  DROP TABLE sites; ALTER TABLE new RENAME TO sites"
lands_or_waits ben "SELECT $column FROM sites WHERE note = 'deep'" ford
