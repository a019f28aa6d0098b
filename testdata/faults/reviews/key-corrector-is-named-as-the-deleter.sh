#!/usr/bin/env bash
# A322. Ana corrects a count's species. Cy, who has heard of that, deletes the row. Ben, who has heard of neither, recounts it.
# Right (model-labelled): the conflict row names Cy for the deletion, and Ana is not told that she had deleted it. Control: Ana corrects the note.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('midge', 30, NULL)" ana ben cy
save ana "UPDATE counts SET $(triggered && echo species || echo note) = 'blackfly'"
must on cy sync; save cy "DELETE FROM counts"
clash ben "UPDATE counts SET n = 31"
must on office sync; exits 3 on office review; on office conflicts
deleter=$(ask office "SELECT our_author FROM trail_conflicts WHERE kind = 'delete' AND ours IS NULL")
finish office ours; must on office sync -m review; must on ana sync; echo "$said"
want "who deleted the row" "${deleter%% *}" cy
[[ $said != *"as you had"* ]] || wrong "Ana is told that she had deleted it"
