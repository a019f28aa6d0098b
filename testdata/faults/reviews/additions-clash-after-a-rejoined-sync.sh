#!/usr/bin/env bash
# R39. Ben gets Ana's first commit from the crew's stick. A lock holds it at home, and on a second branch her later 4 in another row.
# The lock is lifted. Ben adds 64 to that row, and a new row, and those land. The curator accepts Ana's 4.
# Right: the count is 68, with no question. Today the two additions clash. Control: Ben adds no new row.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 0), (2, 0), (3, 0), (4, 0)" ana ben
set_rules curators office@example.org locked traps most-rows 2; stick ana ben
edit ana "UPDATE traps SET n = n + 1 WHERE id < 4"; must on ana sync stick; must on ben sync stick
clash ana "UPDATE traps SET n = n + 4 WHERE id = 4"
must on office rule locked ''; must on office sync -m "No lock"
edit ben "UPDATE traps SET n = n + 64 WHERE id = 4"
triggered && edit ben "INSERT INTO traps VALUES (9, 0)"
step ben sync; step office sync
does office review --accept "$(ask office "SELECT branch FROM trail_held WHERE row_key = '[4]' AND author LIKE 'ana%'")"
conflicts office; asked office && wrong "two additions clash"
want "the count" "$(ask office "SELECT n FROM traps WHERE id = 4")" 68
