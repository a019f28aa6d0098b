#!/usr/bin/env bash
# M51, P45. The office commits an empty copy of the sites. Its next commit fills that with new numbers, and puts it in their place.
# Ben notes that the ford is deep. Expected: his note lands on the ford, or waits. Control: the empty copy is not committed.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'ford'"
$(pick edit enter) office "CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO new SELECT * FROM sites WHERE 0"
send office "INSERT INTO new SELECT id + 1, name, note FROM sites; DROP TABLE sites; ALTER TABLE new RENAME TO sites"
lands_or_waits ben "SELECT name FROM sites WHERE note = 'deep'" ford
