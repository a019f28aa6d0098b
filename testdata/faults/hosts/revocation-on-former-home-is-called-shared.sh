#!/usr/bin/env bash
# The office has moved the home. Dev, the other curator, has not heard of that, and has an unsent commit. He revokes Mal's stolen laptop.
# Expected: he is told that this doesn't count yet, or else her next work waits. CONTROL=1: he has no unsent commit.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'weir')"
must on office rule curators office@example.org,dev@example.org; must on office sync -m rules
joins dev; must on dev sync; joins mal; save mal "INSERT INTO t VALUES (2, 'ford')"; must on dev sync; must on office sync
must on office remote add second "$W/second"; must on office sync second; must on office remote home second
must on mal remote set origin "$W/second"; must on mal sync
triggered && edit dev "INSERT INTO t VALUES (3, 'marsh')"
runs dev members revoke mal@example.org --json; grep -q '"shared":true' "$W/said" || exit 0
edit mal "DELETE FROM t"; does mal sync
look "$W/second"; want "rows at home, after a revocation that was called shared" "$(ask new "SELECT count(*) FROM t WHERE id < 3")" 2
