#!/usr/bin/env bash
# Traps 3 and 4 have the same values, and Ben's deletion of each clashes. In a review of two branches the curator deletes trap 4 with SQL,
# and takes theirs for trap 3, which she never touched. Right: both are gone. Today that is refused, since trap 3 "was edited by hand".
# Control: the two traps differ.
. "$(dirname "$0")/lib.sh"
trigger && depth=0 || depth=4
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n INT, depth INT); INSERT INTO traps VALUES (1, 0, 1), (3, 0, 0), (4, 0, $depth)" ana ben
lands office "UPDATE traps SET n = 1"
waits ana "UPDATE traps SET n = 2 WHERE id = 1"
waits ben "DELETE FROM traps WHERE id IN (3, 4)"
gives 3 office review
gives 0 office sql "DELETE FROM traps WHERE id = 4"
must office sql "UPDATE trail_conflicts_traps SET take = 'theirs' WHERE id = 3"
finish office ours
want "the traps" "$(ask office "SELECT id FROM traps")" 1
