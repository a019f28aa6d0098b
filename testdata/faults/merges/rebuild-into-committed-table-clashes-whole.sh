#!/usr/bin/env bash
# M35. The office commits an empty table, and then copies the sites into it as they are, and puts it in their place. Ben notes that the ford is deep.
# Expected: his note lands, since every row kept its key and its values. Control: the empty table is not committed.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'ford'"
$(pick edit enter) office "CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT)"
send office "INSERT INTO new SELECT * FROM sites; DROP TABLE sites; ALTER TABLE new RENAME TO sites"
lands_with ben "SELECT name FROM sites WHERE note = 'deep'" ford
