#!/usr/bin/env bash
# A315. Ben's recount clashes with Ana's, and waits. The curator corrects the visit's number, and then keeps Ana's count.
# Right (model-labelled): the log and the row's history say that Ben's count was turned down. Control: another visit is renumbered.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO visits VALUES (1), (2);
  CREATE TABLE counts (visit INTEGER REFERENCES visits ON UPDATE CASCADE, species TEXT, n INTEGER, PRIMARY KEY (visit, species));
  INSERT INTO counts VALUES (1, 'mayfly', 12)" ana ben
save ana "UPDATE counts SET n = 13"
MESSAGE=Recount clash ben "UPDATE counts SET n = 14"
must on office sync; save office "UPDATE visits SET id = 10 WHERE id = $(triggered && echo 1 || echo 2)"
exits 3 on office review; finish office ours; must on office sync -m "Ana is right"
given "the count" "$(ask office "SELECT n FROM counts")" 13
want "its standing in the log" "$(ask office "SELECT ifnull(standing, 'landed') FROM trail_log WHERE message = 'Recount'")" turned-down
want "its standing in the row's history" "$(ask office "SELECT ifnull(commit_standing, 'landed') FROM trail_history_counts WHERE n = 14")" turned-down
