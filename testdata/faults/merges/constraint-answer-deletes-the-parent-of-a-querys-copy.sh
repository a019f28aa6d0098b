#!/usr/bin/env bash
# Ben renumbers the samples by a query, and moves one to a new site without a name. Ana makes the name NOT NULL, and her side
# is taken. Nobody deleted the sample, so it must be there once. Control: he renumbers with UPDATE.
. "$(dirname "$0")/../lib.sh"
for action in "NO ACTION" CASCADE; do
  afresh
  columns="id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE $action, name TEXT"
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE samples ($columns);
    INSERT INTO sites VALUES (1, 'weir'); INSERT INTO samples VALUES (1, 1, 'kick')" ana ben
  edit ben "$(pick "CREATE TABLE fresh ($columns); INSERT INTO fresh SELECT id + 1, site, name FROM samples;
    DROP TABLE samples; ALTER TABLE fresh RENAME TO samples" "UPDATE samples SET id = 2")"
  send ben "INSERT INTO sites VALUES (2, NULL); UPDATE samples SET site = 2"
  edit ana "ALTER TABLE sites ALTER COLUMN name SET NOT NULL"
  clashing ana sync
  settle theirs
  gives office "SELECT name, site FROM samples" kick,1
done
