#!/usr/bin/env bash
# Ana deletes the weir, copies the counts to a new column, and drops the old one. Ben corrects both sites' names.
# Expected: only the weir waits, and his side brings it back with its count. Control: she keeps the old column.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n INTEGER); INSERT INTO sites VALUES (1, 'weir', 10), (2, 'marsh', 20)" ana ben
send ana "DELETE FROM sites WHERE id = 1; ALTER TABLE sites ADD COLUMN herons INTEGER; UPDATE sites SET herons = n; $(pick "ALTER TABLE sites DROP COLUMN n")"
edit ben "UPDATE sites SET name = 'old ' || name"
clashing ben sync; must on office sync
gives office "SELECT name FROM sites" "old marsh"
settle theirs
gives office "SELECT name, n, herons FROM sites" "old weir,10, old marsh,20,20"
