#!/usr/bin/env bash
# R92, P60, P49. Two additions wait, since the office has deleted their row. The curator takes theirs for both at once. A third addition then syncs.
# Right: it lands and counts, as it does after a review of one branch at a time, and Ana hears that the row is back.
# Control: one branch at a time.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 1)" ana ben cy
save office "DELETE FROM t"
clash ana "UPDATE t SET n = n + 4"
clash ben "UPDATE t SET n = n + 16"
if triggered; then
  exits 3 on office review; finish office theirs; must on office sync -m reviewed
else
  for b in $(branches office); do
    step office review "$b"; finish office theirs; step office sync -m reviewed
  done
fi
edit cy "UPDATE t SET n = n + 64"; step cy sync
want "the count" "$(ask cy "SELECT n FROM t")" 85
step ana sync; echo "$said"
want "Ana's news that she was overruled" "$(grep -c 'yours was' <<<"$said")" 0
