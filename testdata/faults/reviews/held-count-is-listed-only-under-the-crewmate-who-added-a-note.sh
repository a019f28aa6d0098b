#!/usr/bin/env bash
# A318. Ana's recount goes to Ben by stick. He adds a note to that row, and takes both home, where her count clashes with the office's.
# Right (model-labelled): trail_held lists the row under Ana too, and her sync tells her that it waits. Control: his note is in another row.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL), ('midge', 30, NULL)" ana ben
stick ana ben
save office "UPDATE counts SET n = 20 WHERE species = 'mayfly'"
edit ana "UPDATE counts SET n = 13 WHERE species = 'mayfly'"; must on ana sync stick; must on ben sync stick
edit ben "UPDATE counts SET note = 'by the weir' WHERE species = '$(triggered && echo mayfly || echo midge)'"; step ben sync
step ana sync; echo "$said"
given "the shared count, and the held one" "$(ask ana "SELECT shared ->> 'n', held ->> 'n' FROM trail_held LIMIT 1")" 20,13
held ana "author LIKE 'ana%'" || wrong "her count waits under the name $(ask ana "SELECT author FROM trail_held")"
grep -qE '^(held|waiting)' <<<"$said" || wrong "her sync doesn't say that anything waits"
right "she is named and told"
