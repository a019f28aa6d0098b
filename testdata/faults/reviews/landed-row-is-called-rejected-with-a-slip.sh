#!/usr/bin/env bash
# R38. Ana deletes three traps by a slip, and Ben gets that from the crew's stick. He adds a new trap, which lands. Her slip is rejected.
# Right: nothing of his waited, so he is told of no rejection. Today he is, and the curator is told that it was his work too.
# Control: he adds to a count, and adds no row.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 1), ('T2', 2), ('T3', 3), ('T4', 10)" ana ben
set_rules curators office@example.org most-rows 2; stick ana ben
edit ana "DELETE FROM traps WHERE id < 'T4'"; must on ana sync stick; must on ben sync stick
if triggered; then edit ben "INSERT INTO traps VALUES ('T5', 5)"; else edit ben "UPDATE traps SET n = n + 5"; fi
exits 3 on ana sync; slip=$(branches office); does ben sync
must on office fetch; does office review --reject $slip -m "A slip"; step office sync
given "the total" "$(ask office "SELECT sum(n) FROM traps")" 21
does ben sync
want "the rejections that he is told of" "$(grep -c '^rejected' <<<"$said")" 0
