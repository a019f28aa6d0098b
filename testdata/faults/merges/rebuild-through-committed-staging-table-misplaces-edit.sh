#!/usr/bin/env bash
# M29. The office has a staging table, which is committed. It fills that with the sites under other numbers, and makes the table of sites again from it.
# Ben notes that the ford is deep. Expected: the note is on the ford, or waits. Control: the staging table is not committed first.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'ford'"
$(pick edit enter) office "CREATE TABLE staging (id INTEGER PRIMARY KEY, name TEXT, note TEXT)"
send office "INSERT INTO staging SELECT id + 1, name, note FROM sites; DROP TABLE sites;
  CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT); INSERT INTO sites SELECT * FROM staging"
lands_or_waits ben "SELECT name FROM sites WHERE note = 'deep'" ford
