#!/usr/bin/env bash
# I44. Ben renumbers the samples by a query, and deletes the weir, which Ana edits. He also corrects the marsh.
# Expected: keeping the weir keeps his correction too. Control: he renumbers with UPDATE.
. "$(dirname "$0")/../lib.sh"
columns="id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites (id) ON DELETE CASCADE, name TEXT"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE samples ($columns);
  INSERT INTO sites VALUES (1, 'weir'), (2, 'mrash'); INSERT INTO samples VALUES (1, 1, 'kick'), (2, 2, 'net')" ana ben
send ana "UPDATE sites SET name = 'old weir' WHERE id = 1"
edit ben "$(pick "INSERT INTO samples SELECT id + 10, site, name FROM samples; DELETE FROM samples WHERE id < 10" "UPDATE samples SET id = id + 10")"
edit ben "DELETE FROM sites WHERE id = 1; UPDATE sites SET name = 'marsh' WHERE id = 2"
clashing ben sync
settle ours
gives office "SELECT name FROM samples ORDER BY 1" "kick net"
gives office "SELECT name FROM sites ORDER BY 1" "marsh old weir"
