#!/usr/bin/env bash
# Traps 3 and 4 have the same values, and Ben's deletion of each clashes. In a review of two branches the curator deletes trap 4 with SQL,
# and takes theirs for trap 3, which she never touched. Right: both are gone. Today that is refused, since trap 3 "was edited by hand".
# Control: the two traps differ.
. "$(dirname "$0")/../lib.sh"
triggered && depth=0 || depth=4
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n INT, depth INT); INSERT INTO traps VALUES (1, 0, 1), (3, 0, 0), (4, 0, $depth)" ana ben
save office "UPDATE traps SET n = 1"
clash ana "UPDATE traps SET n = 2 WHERE id = 1"
clash ben "DELETE FROM traps WHERE id IN (3, 4)"
exits 3 on office review
must on office sql "DELETE FROM traps WHERE id = 4"
does office sql "UPDATE trail_conflicts_traps SET take = 'theirs' WHERE id = 3"
finish office ours
want "the traps" "$(ask office "SELECT id FROM traps")" 1
