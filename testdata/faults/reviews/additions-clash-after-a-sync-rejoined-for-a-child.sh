#!/usr/bin/env bash
# R39. As additions-clash-after-a-rejoined-sync, but Ben's sync is joined with Ana's first review because he adds a visit to a trap.
# Right: the count is 68, with no question. Control: he adds no visit.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 0), (2, 0), (3, 0), (4, 0);
  CREATE TABLE visits (id INTEGER PRIMARY KEY, trap INTEGER REFERENCES traps (id))" ana ben
set_rules curators office@example.org locked traps most-rows 2; stick ana ben
edit ana "UPDATE traps SET n = n + 1 WHERE id < 4"; must on ana sync stick; must on ben sync stick
clash ana "UPDATE traps SET n = n + 4 WHERE id = 4"
must on office rule locked ''; must on office sync -m "No lock"
edit ben "UPDATE traps SET n = n + 64 WHERE id = 4"
triggered && edit ben "INSERT INTO visits VALUES (1, 4)"
step ben sync; step office sync
does office review --accept "$(ask office "SELECT branch FROM trail_held WHERE row_key = '[4]' AND author LIKE 'ana%'")"
conflicts office; asked office && wrong "two additions clash"
want "the counts" "$(ask office "SELECT n FROM traps ORDER BY id")" "0 0 0 68"
