#!/usr/bin/env bash
# Ben renumbers the samples by a query, and empties a note. Ana makes the note NOT NULL. Both have the sample, and nobody
# deleted it, so it must be there once after any answer that is taken. Control: he renumbers with UPDATE.
. "$(dirname "$0")/../lib.sh"
columns="id INTEGER PRIMARY KEY, name TEXT, note TEXT"
start "CREATE TABLE samples ($columns); INSERT INTO samples VALUES (1, 'kick', 'dry')" ana ben
send ben "$(pick "CREATE TABLE fresh ($columns); INSERT INTO fresh SELECT id + 1, name, note FROM samples;
  DROP TABLE samples; ALTER TABLE fresh RENAME TO samples" "UPDATE samples SET id = 2"); UPDATE samples SET note = NULL"
edit ana "ALTER TABLE samples ALTER COLUMN note SET NOT NULL"
clashing ana sync
settle theirs
gives office "SELECT name FROM samples" kick
