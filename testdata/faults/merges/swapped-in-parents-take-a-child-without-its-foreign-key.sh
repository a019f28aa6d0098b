#!/usr/bin/env bash
# M59. The office commits an empty table, fills it with the sites under new numbers, and puts it in their place.
# Ben adds a sample at the weir, and drops the foreign key. Expected: his sample is at the weir, or waits. Control: he keeps it.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL); CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id))" ben
edit ben "INSERT INTO samples VALUES ('S1', 1)"
[ "$CONTROL" = 1 ] || edit ben "CREATE TABLE loose (label TEXT PRIMARY KEY, site INTEGER); INSERT INTO loose SELECT * FROM samples; DROP TABLE samples; ALTER TABLE loose RENAME TO samples"
edit office "CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT)"
send office "INSERT INTO new SELECT 4 - id, name, note FROM sites; DROP TABLE sites; ALTER TABLE new RENAME TO sites"
lands_or_waits ben "SELECT name FROM samples JOIN sites ON id = site" weir
