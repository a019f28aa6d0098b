#!/usr/bin/env bash
# Ana adds a column of UUIDs while the marsh has the weir's old number. Ben, who has heard of nothing, works on the weir.
# An answer for his side must leave each site the UUID that it has. Control: she adds the column first.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE samples (id TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id));
  INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh')" ana ben
widen="ALTER TABLE sites ADD COLUMN u UUID DEFAULT (uuid())" move="UPDATE sites SET id = 3 WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2"
send ana "$(pick "$move; $widen" "$widen; $move")"
send ana "UPDATE sites SET id = 2 WHERE id = 1"
edit ben "INSERT INTO samples VALUES ('kick', 1)"
clashing ben sync
settle theirs
gives office "SELECT name, u FROM sites ORDER BY 1" "$(ask ana "SELECT name, u FROM sites ORDER BY 1")"
