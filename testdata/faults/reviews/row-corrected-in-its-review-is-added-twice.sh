#!/usr/bin/env bash
# Ben's new row waits. The curator accepts it, and corrects one cell before she finishes the review.
# Right: its history says that he added it, and that she changed it. In the control she corrects it just after the review.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE captures (id INTEGER PRIMARY KEY, species TEXT, wgt REAL)" ben
set_rules curators office@example.org locked captures
clash ben "INSERT INTO captures VALUES (1, 'DM', 440), (2, 'PP', 17)"
must on office sync; exits 3 on office review $(branches office); finish office theirs
triggered || must on office sync -m accepted
must on office sql "UPDATE captures SET wgt = 44 WHERE id = 1; INSERT INTO captures VALUES (3, 'OT', 25)"; must on office sync -m slip
history() { ask office "SELECT id, wgt, commit_change, substr(commit_author, 1, 3) FROM trail_history_captures WHERE $1 ORDER BY id, wgt DESC"; }
want "the row's history" "$(history "id = 1")" "1,440.0,added,ben 1,44.0,changed,off"
want "the table's" "$(history "id + 0 > 0")" "1,440.0,added,ben 1,44.0,changed,off 2,17.0,added,ben 3,25.0,added,off"
