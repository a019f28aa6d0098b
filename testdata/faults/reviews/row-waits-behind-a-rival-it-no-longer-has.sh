#!/usr/bin/env bash
# R43. Ben types a count in a row that clashes, and that waits. A copy of his folder adds 1 to it, and goes on with a row of Cy's that
# waits too. Cy's branch has the hold of Ben's row, so the copy's sync hears of that as it is joined with hers.
# Right: the 1 lands, as it does after any hold that was heard of. Control: the copy syncs with the home before its edits.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 0), (2, 'marsh', 0)" ben cy
stick ben cy; save office "UPDATE sites SET name = 'office' WHERE id = 1"
edit ben "INSERT INTO sites VALUES (3, 'ford', 0)"; cp -a ben copy
edit cy "INSERT INTO sites VALUES (4, 'pool', 0)"; must on cy sync stick; must on copy sync stick
for n in cy copy; do must on $n remote remove stick; done # or its work would go home by itself first
clash ben "UPDATE sites SET name = 'ben', n = 5 WHERE id = 1"
must on cy pull; save office "UPDATE sites SET name = 'office' WHERE id = 2"; clash cy "UPDATE sites SET name = 'cy' WHERE id = 2"
triggered || step copy sync
edit copy "UPDATE sites SET n = n + 1 WHERE id < 3"; does copy sync; step office sync
want "the count" "$(ask office "SELECT n FROM sites WHERE id = 1")" 1
held office "held LIKE '%\"ben\"%'" || wrong "Ben's row waits no longer"
