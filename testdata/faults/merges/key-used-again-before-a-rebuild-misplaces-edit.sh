#!/usr/bin/env bash
# M47. The office commits an empty table. It deletes the weir, later gives its number to the bay, and then rebuilds the sites into that table.
# Ben notes that the weir is deep. Expected: his note waits. Control: the table is made in the rebuild's commit.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
make="CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT)"
[ "$CONTROL" = 1 ] || edit office "$make"
edit office "DELETE FROM sites WHERE name = 'weir'"
edit office "INSERT INTO sites VALUES (1, 'bay', NULL)"
[ "$CONTROL" != 1 ] || enter office "$make"
send office "INSERT INTO new SELECT * FROM sites; DROP TABLE sites; ALTER TABLE new RENAME TO sites"
has_to_wait ben "SELECT name FROM sites WHERE note = 'deep'"
