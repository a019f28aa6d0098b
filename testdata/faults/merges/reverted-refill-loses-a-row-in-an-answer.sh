#!/usr/bin/env bash
# M64. The office refills the sites with new numbers. Ben syncs, and notes that the weir is deep, while the office reverts its refill.
# The curator takes his side. Expected: each site is there once. Control: the office renumbers with UPDATE.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
refill="CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites; INSERT INTO sites SELECT 4 - id, name, note FROM backup; DROP TABLE backup"
send office "$(pick "$refill" "UPDATE sites SET id = id + 10 WHERE id <> 2; UPDATE sites SET id = 14 - id WHERE id <> 2")"
must on ben sync
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
must on office revert HEAD; must on office sync -m back
quiet ben sync; quiet office sync; settle theirs
gives office "SELECT name FROM sites ORDER BY name" "ford marsh weir"
