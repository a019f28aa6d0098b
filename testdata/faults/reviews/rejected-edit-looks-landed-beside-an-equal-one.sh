#!/usr/bin/env bash
# Q104. Ben and Cy each set a locked count to 14. One review turns Ben's down and accepts Cy's. Ben's news and the log say so.
# Right (model-labelled): the row's history agrees with the log about Ben's commit. Control: Cy's count is 15.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 12)" ben cy
set_rules curators office@example.org locked counts
MESSAGE=Ben clash ben "UPDATE counts SET n = 14"
MESSAGE=Cy clash cy "UPDATE counts SET n = $(triggered && echo 14 || echo 15)"
must on office sync; exits 3 on office review $(branches office)
step office resolve --theirs --where "their_author LIKE 'cy%'"; finish office ours; must on office sync -m review
logged=$(ask office "SELECT ifnull(standing, 'none') FROM trail_log WHERE message = 'Ben'")
want "the standing in the row's history" "$(ask office "SELECT ifnull(commit_standing, 'none') FROM trail_history_counts WHERE id = 1 AND commit_message = 'Ben'")" "$logged"
