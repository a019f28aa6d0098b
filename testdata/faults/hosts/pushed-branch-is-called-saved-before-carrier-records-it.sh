#!/usr/bin/env bash
# Ana pushes her branch to the camp's carrier, and then syncs it there. Her lid is closed before that sync's swap arrives. CASE=denied: the carrier refuses the swap.
# Right: if the sync said "saved", Ben takes the branch home. If it didn't, her next sync sees to that. Control: the swap arrives.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ana ben
serve bucket; proxy link; [ -n "$via" ] || broke "no address"
for n in ana ben; do must on $n remote add camp $S3 --endpoint "$via"; must on $n sync camp; done
must on ana switch -c north; edit ana "INSERT INTO t VALUES (1)"; must on ana push camp

if ! triggered; then
  on ana sync camp >ana.said 2>&1
elif [ "${CASE:-}" = denied ]; then
  rule link deny 'PUT .*/manifest'; on ana sync camp >ana.said 2>&1; echo "exit $?"
else
  rule link drop 'PUT .*/manifest'; begin ana sync camp; caught link; stop $pid
fi
lift link; cat ana.said
grep -q '^saved' ana.said || works ana sync camp

works ben sync camp; works ben sync origin; must on office fetch
want "the rows of north at home" "$(on office sql --at origin/north --format csv "SELECT id FROM t" 2>/dev/null | tail -n 1 | tr -d '\r')" 1
