#!/usr/bin/env bash
# Ann enters the ford, and her folder is copied before she commits. She syncs, and rebuilds the table with other numbers.
# The copy then syncs the ford too. Expected: there is one ford, or the copy's waits. Control: she renumbers with UPDATE.
. "$(dirname "$0")/../lib.sh"
columns="(id INTEGER PRIMARY KEY, name TEXT, n COUNTER)"
start "CREATE TABLE traps $columns; INSERT INTO traps VALUES (1, 'weir', 3)" ann
enter ann "INSERT INTO traps VALUES (2, 'ford', 5)"
cp -r ann copy
must on ann sync -m ford
rebuild="CREATE TABLE new $columns; INSERT INTO new SELECT id + 10, name, n FROM traps; DROP TABLE traps; ALTER TABLE new RENAME TO traps"
send ann "$(pick "$rebuild" "UPDATE traps SET id = id + 10")"
must on copy commit -m again
lands_or_waits copy "SELECT sum(n) FROM traps" 8
