#!/usr/bin/env bash
# M71. Long ago sites was dropped and typed in again, and a snapshot of it is kept. Everyone has both. The office now rebuilds it in SQLite's usual way,
# by one SELECT that changes a column, while Ben notes that the weir is deep. Expected: his note is on the weir, or waits. Control: the rows come through unchanged.
. "$(dirname "$0")/../lib.sh"
columns="(id INTEGER PRIMARY KEY, name TEXT, note TEXT)"
make="CREATE TABLE sites $columns; INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL)"
start "$make" ben
send office "DROP TABLE sites; $make; INSERT INTO sites VALUES (3, 'marsh', NULL)"
send office "CREATE TABLE sites_2026 AS SELECT * FROM sites"
must on ben sync
edit ben "UPDATE sites SET note = 'deep' WHERE id = 1"
send office "CREATE TABLE new $columns; INSERT INTO new SELECT id, $(pick 'upper(name)' name), note FROM sites; DROP TABLE sites; ALTER TABLE new RENAME TO sites"
lands_or_waits ben "SELECT name, note FROM sites" "$(pick 'WEIR,deep FORD, MARSH,' 'weir,deep ford, marsh,')"
