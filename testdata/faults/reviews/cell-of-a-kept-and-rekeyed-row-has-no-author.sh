#!/usr/bin/env bash
# M235. A326, but the office corrects the row's species before Ana deletes it.
# Right (model-labelled): the conflict row over the count names Cy. Control: the office adds a note instead.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL)" ana ben cy
lands cy "UPDATE counts SET n = 13"
gives 0 office sync; lands office "UPDATE counts SET $(trigger && echo species || echo note) = 'Baetis'"
gives 0 ana sync; lands ana "DELETE FROM counts"
waits ben "UPDATE counts SET n = 14"
gives 0 office sync; gives 3 office review; step office resolve --theirs --where "kind = 'delete'"
given "the conflict row" "$(ask office "SELECT kind, ours, theirs FROM trail_conflicts WHERE column_name = 'n'")" cell,13,14
want "who wrote the 13" "$(ask office "SELECT ifnull(our_author, 'nobody') FROM trail_conflicts WHERE column_name = 'n'")" "cy <cy@example.org>"
