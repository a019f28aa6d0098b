#!/usr/bin/env bash
# M59. The office drops the samples' foreign key, and renumbers the sites through a staging table. Ben adds a sample at the weir,
# and the curator takes his side. Expected: his sample is at the weir. Control: the office renumbers with a plain copy.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL); CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id))" ben
edit ben "INSERT INTO samples VALUES ('S1', 1)"
edit office "CREATE TABLE loose (label TEXT PRIMARY KEY, site INTEGER); INSERT INTO loose SELECT * FROM samples; DROP TABLE samples; ALTER TABLE loose RENAME TO samples"
send office "CREATE TABLE staging AS SELECT * FROM sites; CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT)
  ; INSERT INTO new SELECT 4 - id, name, note FROM $(pick staging sites); DROP TABLE staging; DROP TABLE sites; ALTER TABLE new RENAME TO sites"
quiet ben sync; quiet office sync; settle theirs
gives office "SELECT name FROM samples JOIN sites ON id = site" weir
