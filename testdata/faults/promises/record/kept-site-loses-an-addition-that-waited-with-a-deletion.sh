#!/usr/bin/env bash
# B18. Ana adds 3 at the weir and later deletes it. That waits, since Ben has added 5. Ben syncs and deletes it too, and Cy's new sample there waits.
# The office keeps the sample, and so the weir. Right: it has both additions. CONTROL=1: Ana syncs after Ben's deletion, so nothing of hers waits.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO sites VALUES (1, 10);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE)" ana ben cy
edit ana "UPDATE sites SET n = n + 3"; edit ana "DELETE FROM sites"
save ben "UPDATE sites SET n = n + 5"
triggered && exits 3 on ana sync
must on ben sync; save ben "DELETE FROM sites"
triggered || must on ana sync
clash cy "INSERT INTO samples VALUES (1, 1)"
run on office review; run on office conflicts; run on office resolve --theirs; must on office sync -m review; run on ana sync
given "the samples" "$(ask ana "SELECT id FROM samples")" 1
want "the count" "$(ask ana "SELECT n FROM sites")" 18
