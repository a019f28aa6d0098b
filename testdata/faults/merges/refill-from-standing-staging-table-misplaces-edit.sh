#!/usr/bin/env bash
# M43. The office has committed an empty staging table. It copies the sites there, empties them, and refills them with new numbers.
# Ben notes that the weir is deep. Expected: his note is at the weir, or waits. Control: the staging table is not committed.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
$(pick edit enter) office "CREATE TABLE staging (id INTEGER PRIMARY KEY, name TEXT, note TEXT)"
send office "INSERT INTO staging SELECT * FROM sites; DELETE FROM sites; INSERT INTO sites SELECT 4 - id, name, note FROM staging"
lands_or_waits ben "SELECT name FROM sites WHERE note = 'deep'" weir
