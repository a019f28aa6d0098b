#!/usr/bin/env bash
# M29. The office copies the sites, renumbers the copy, and commits. Its next commit puts the copy in the table's place. Ben notes that the ford is deep.
# Expected: the note is on the ford, or waits. Control: all of it is one commit.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'ford'"
$(pick edit enter) office "CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO new SELECT * FROM sites;
  UPDATE new SET id = id + 10; UPDATE new SET id = id - 9"
send office "DROP TABLE sites; ALTER TABLE new RENAME TO sites"
lands_or_waits ben "SELECT name FROM sites WHERE note = 'deep'" ford
