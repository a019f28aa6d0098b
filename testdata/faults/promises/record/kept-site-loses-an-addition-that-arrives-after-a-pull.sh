#!/usr/bin/env bash
# B20. Ana adds 3 at the weir and later deletes it. Ben deletes it too, and she pulls that. The office keeps the weir for Cy's 5, and Ana then syncs.
# Right: it has both additions, or her work waits. CONTROL=1: she doesn't pull.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO sites VALUES (1, 10)" ana ben cy
edit ana "UPDATE sites SET n = n + 3"; edit ana "DELETE FROM sites"
save ben "DELETE FROM sites"
triggered && must on ana pull
clash cy "UPDATE sites SET n = n + 5"
exits 3 on office review; must on office resolve --theirs; must on office sync -m review
run on ana sync
((code == 3)) && right "her work waits"
want "the count" "$(ask ana "SELECT n FROM sites")" 18
