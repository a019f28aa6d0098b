#!/usr/bin/env bash
# M61. Ann makes room for a new site 1: she empties sites, fills it again with each number one higher, and adds the spring. The office has noted that the weir is dry.
# Expected: the note is on the weir, or her work waits. Never on the spring. Control: she renumbers with UPDATE.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL)" ann
send office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
refill="CREATE TABLE stage AS SELECT * FROM sites; DELETE FROM sites; INSERT INTO sites SELECT id + 1, name, note FROM stage; DROP TABLE stage"
edit ann "$(pick "$refill" "UPDATE sites SET id = id + 11; UPDATE sites SET id = id - 10"); INSERT INTO sites VALUES (1, 'spring', NULL)"
lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir
