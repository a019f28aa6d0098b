#!/usr/bin/env bash
# M57. The office refills the sites with new numbers and copies them. Its next commit puts the copy in their place.
# Ben notes that the weir is deep, and the curator takes his side. Expected: each site is there once. Control: one commit.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
enter office "CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites; INSERT INTO sites SELECT 4 - id, name, note FROM backup; DROP TABLE backup"
$(pick edit enter) office "CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO new SELECT * FROM sites"
send office "DROP TABLE sites; ALTER TABLE new RENAME TO sites"
quiet ben sync; quiet office sync; settle theirs
gives office "SELECT name FROM sites ORDER BY name" "ford marsh weir"
