#!/usr/bin/env bash
# R92, P60, P48. Three additions wait, since the office has deleted their row. The curator takes theirs for all three at once.
# Right: all three count, as they do one branch at a time. Control: one branch at a time.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 1)" ana ben cy
save office "DELETE FROM t"
clash ana "UPDATE t SET n = n + 4"
clash ben "UPDATE t SET n = n + 16"
clash cy "UPDATE t SET n = n + 64"
if triggered; then
  exits 3 on office review; finish office theirs
else
  for b in $(branches office); do
    step office review "$b"; finish office theirs; step office sync -m reviewed
  done
fi
want "the count" "$(ask office "SELECT n FROM t")" 85
