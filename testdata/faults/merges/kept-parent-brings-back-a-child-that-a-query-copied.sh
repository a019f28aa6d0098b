#!/usr/bin/env bash
# Ben renumbers the samples by a query, and deletes the weir, which Ana edits. The curator keeps the weir.
# The sample's copy is still there, so its original must not come back beside it. Control: he renumbers with UPDATE.
. "$(dirname "$0")/../lib.sh"
for action in "SET NULL" CASCADE; do
  afresh
  columns="id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites (id) ON DELETE $action, name TEXT"
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE samples ($columns);
    INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh'); INSERT INTO samples VALUES (1, 1, 'kick'), (2, 1, 'net')" ana ben
  send ana "UPDATE sites SET name = 'old weir' WHERE id = 1"
  edit ben "$(pick "CREATE TABLE fresh ($columns); INSERT INTO fresh SELECT id + 10, site, name FROM samples;
    DROP TABLE samples; ALTER TABLE fresh RENAME TO samples" "UPDATE samples SET id = id + 10")"
  edit ben "UPDATE samples SET site = 2 WHERE name = 'net'; DELETE FROM sites WHERE id = 1"
  clashing ben sync
  settle ours
  gives office "SELECT name FROM samples ORDER BY 1" "kick net"
done
