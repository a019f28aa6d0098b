#!/usr/bin/env bash
# M47. The office rebuilds the sites without the weir, into a table that it committed empty. Later it gives that number to the bay.
# Ben notes that the weir is deep. Expected: his note waits. Control: the empty table is not committed.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
$(pick edit enter) office "CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT)"
edit office "INSERT INTO new SELECT * FROM sites WHERE name <> 'weir'; DROP TABLE sites; ALTER TABLE new RENAME TO sites"
send office "INSERT INTO sites VALUES (1, 'bay', NULL)"
has_to_wait ben "SELECT name FROM sites WHERE note = 'deep'"
