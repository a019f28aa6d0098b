#!/usr/bin/env bash
# M43. The office commits two empty tables, and then splits the sites into them with new numbers. Ben notes that the weir is deep.
# Expected: his note is at the weir, or waits. Control: the sites keep their numbers.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
id=$(pick "4 - id" id)
edit office "CREATE TABLE new (id INTEGER PRIMARY KEY, note TEXT); CREATE TABLE names (id INTEGER PRIMARY KEY, name TEXT)"
send office "INSERT INTO new SELECT $id, note FROM sites; INSERT INTO names SELECT $id, name FROM sites; DROP TABLE sites; ALTER TABLE new RENAME TO sites"
lands_or_waits ben "SELECT name FROM sites JOIN names USING (id) WHERE note = 'deep'" weir
