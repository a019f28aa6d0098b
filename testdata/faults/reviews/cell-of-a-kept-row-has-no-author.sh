#!/usr/bin/env bash
# A326. Cy recounts a row, and Ana then deletes it. Ben, who has heard of neither, recounts it too. The curator keeps the row.
# Right (model-labelled): the conflict row over the count names Cy, so that an answer by author finds it. Control: Ana deletes another row.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12), ('midge', 30)" ana ben cy
save cy "UPDATE counts SET n = 13 WHERE species = 'mayfly'"
must on ana sync; save ana "DELETE FROM counts WHERE species = '$(triggered && echo mayfly || echo midge)'"
clash ben "UPDATE counts SET n = 14 WHERE species = 'mayfly'"
must on office sync; exits 3 on office review; step office resolve --theirs --where "kind = 'delete'"
given "the conflict row" "$(ask office "SELECT kind, ours, theirs FROM trail_conflicts")" cell,13,14
want "who wrote the 13" "$(ask office "SELECT ifnull(our_author, 'nobody') FROM trail_conflicts")" "cy <cy@example.org>"
