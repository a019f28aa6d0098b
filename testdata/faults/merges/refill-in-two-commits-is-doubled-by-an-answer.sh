#!/usr/bin/env bash
# M56. The office empties the sites and refills them with new numbers, in two batches that it commits one by one.
# Ben notes that the weir is deep, and the curator takes his side. Expected: each site is there once. Control: one commit.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
$(pick edit enter) office "CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites; INSERT INTO sites SELECT id + 100, name, note FROM backup WHERE id = 3"
send office "INSERT INTO sites SELECT id + 100, name, note FROM backup WHERE id < 3; DROP TABLE backup"
quiet ben sync; quiet office sync; settle theirs
gives office "SELECT name FROM sites ORDER BY name" "ford marsh weir"
