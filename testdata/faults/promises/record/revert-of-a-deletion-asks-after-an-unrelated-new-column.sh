#!/usr/bin/env bash
# F225. Ana's name for a bird waits, Ben deletes the bird, and the office turns her name down. The office adds a column to another table.
# Right: Ben's revert brings the bird back unasked. CONTROL=1: the office adds a row there. The expected result is model-labelled.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE crew (name TEXT PRIMARY KEY); INSERT INTO birds VALUES (1, 'unknown')" ana ben
save ben "UPDATE birds SET name = 'gull'"; clash ana "UPDATE birds SET name = 'heron'"
must on ben sync; save ben "DELETE FROM birds"; must on ben tag his
must on office sync; exits 3 on office review; must on office resolve --ours; must on office sync -m review
save office "$(pick "ALTER TABLE crew ADD phone TEXT" "INSERT INTO crew VALUES ('Ana')")"
must on ben sync
run on ben revert his; ((code != 0)) || run on ben sync
must on office sync
want "the exit code and the bird" "$code $(ask office "SELECT name FROM birds")" "0 gull"
