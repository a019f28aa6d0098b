#!/usr/bin/env bash
# M35. The office commits an empty table. Its next commit copies the sites into it, puts it in their place, and corrects the marsh.
# Ben notes that the weir is deep. Expected: his note lands. Control: the empty table is not committed.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
$(pick edit enter) office "CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT)"
enter office "INSERT INTO new SELECT * FROM sites; DROP TABLE sites; ALTER TABLE new RENAME TO sites"
send office "UPDATE sites SET name = 'bog' WHERE id = 3"
lands_with ben "SELECT name FROM sites WHERE note = 'deep'" weir
