#!/usr/bin/env bash
# M230. Ana's recount goes to Ben by stick. He corrects that row's species, and takes both home, where her count clashes with the office's.
# Right (model-labelled): trail_held lists her count under her name. Control: he adds a note to the row.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL)" ana ben
stick ana ben
save office "UPDATE counts SET n = 20"
edit ana "UPDATE counts SET n = 13"; must on ana sync stick; must on ben sync stick
edit ben "UPDATE counts SET $(triggered && echo species || echo note) = 'Baetis'"; step ben sync
step ana sync; echo "$said"
held ana "held ->> 'n' = 13" || broke "her count doesn't wait"
held ana "author LIKE 'ana%'" || wrong "her count waits under the name $(ask ana "SELECT DISTINCT author FROM trail_held")"
