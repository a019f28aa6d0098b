#!/usr/bin/env bash
# Ana's pack is lost on the host, and Ben's saved work on a side branch builds on it. The office recovers the host, and moves the home twice.
# Ana syncs, and the office recovers again. Expected: Ben's row is on his branch, and the last home is sound. CONTROL=1: the home moves once.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana ben
spoiling save ana "INSERT INTO t VALUES (1, $BIG)"; must on ben sync; must on ben switch -c north; save ben "INSERT INTO t VALUES (2, $BIG)"; rm -rf ben
rm $packs; does office remote recover; does office sync
for name in second $(triggered && echo third); do
  must on office remote add $name "$W/$name"; must on office sync $name; does office remote home $name
done
rm -rf host; must on ana remote set origin "$W/$name"
does ana sync; does office gc --remote $name --grace 0s; does office sync $name; does office remote recover $name; does office sync $name; does office verify --remote $name
look "$W/$name"; want "Ben's row" "$(on new sql --at origin/north --format csv "SELECT id FROM t WHERE id = 2" | tail -n 1 | tr -d '\r')" 2
