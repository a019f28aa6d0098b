#!/usr/bin/env bash
# M235. A326, but the office corrects the row's species before Ana deletes it.
# Right (model-labelled): the conflict row over the count names Cy. Control: the office adds a note instead.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL)" ana ben cy
save cy "UPDATE counts SET n = 13"
must on office sync; save office "UPDATE counts SET $(triggered && echo species || echo note) = 'Baetis'"
must on ana sync; save ana "DELETE FROM counts"
clash ben "UPDATE counts SET n = 14"
must on office sync; exits 3 on office review; step office resolve --theirs --where "kind = 'delete'"
given "the conflict row" "$(ask office "SELECT kind, ours, theirs FROM trail_conflicts WHERE column_name = 'n'")" cell,13,14
want "who wrote the 13" "$(ask office "SELECT ifnull(our_author, 'nobody') FROM trail_conflicts WHERE column_name = 'n'")" "cy <cy@example.org>"
