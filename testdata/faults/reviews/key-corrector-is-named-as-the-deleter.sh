#!/usr/bin/env bash
# A322. Ana corrects a count's species. Cy, who has heard of that, deletes the row. Ben, who has heard of neither, recounts it.
# Right (model-labelled): the conflict row names Cy for the deletion, and Ana is not told that she had deleted it. Control: Ana corrects the note.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('midge', 30, NULL)" ana ben cy
lands ana "UPDATE counts SET $(trigger && echo species || echo note) = 'blackfly'"
gives 0 cy sync; lands cy "DELETE FROM counts"
waits ben "UPDATE counts SET n = 31"
gives 0 office sync; gives 3 office review; on office conflicts
deleter=$(ask office "SELECT our_author FROM trail_conflicts WHERE kind = 'delete' AND ours IS NULL")
finish office ours; gives 0 office sync -m review; gives 0 ana sync; echo "$out"
want "who deleted the row" "${deleter%% *}" cy
[[ $out != *"as you had"* ]] || wrong "Ana is told that she had deleted it"
