#!/usr/bin/env bash
# A316. Ben's recount, with a note in the same row, clashes with Ana's. The curator renames the count's column, and then keeps Ana's count.
# Right (model-labelled): the row's history says that Ben's version was turned down, as the log does. Control: another column is renamed.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT, stage TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL, NULL)" ana ben
save ana "UPDATE counts SET n = 13"
MESSAGE=Recount clash ben "UPDATE counts SET n = 14, note = 'counted twice'"
must on office sync; save office "ALTER TABLE counts RENAME $(triggered && echo "n TO seen" || echo "stage TO age")"
exits 3 on office review; finish office ours; must on office sync -m "Ana is right"
given "its standing in the log" "$(ask office "SELECT standing FROM trail_log WHERE message = 'Recount'")" turned-down
want "its standing in the row's history" "$(ask office "SELECT ifnull(commit_standing, 'landed') FROM trail_history_counts WHERE commit_message = 'Recount'")" turned-down
