#!/usr/bin/env bash
# Ben syncs a week on the branch "north" with the stick. Ana syncs that branch with the stick too, goes back to main, removes the stick and syncs in town.
# Expected: the removal is refused, or Ben's week reaches the home. CONTROL=1: she keeps the remote.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"
must on office switch -c north; save office "INSERT INTO t VALUES (0, 'plan')"
for n in ana ben; do must "$T" clone "$W/host" $n; must on $n remote add stick "$W/stick"; must on $n sync stick; must on $n switch north; done
save ben "INSERT INTO t VALUES (1, 'a week')" stick
must on ana sync stick; must on ana switch main
triggered && refuses 'take home|work' ana remote remove stick
does ana sync; runs ana status
look; want "Ben's week at home" "$(on new sql --at origin/north --format csv "SELECT count(*) FROM t WHERE id = 1" | tail -n 1 | tr -d '\r')" 1
