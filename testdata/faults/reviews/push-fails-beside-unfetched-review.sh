#!/usr/bin/env bash
# Ben's sync waits whole, which leaves main as it was. Ana, who has not fetched since, pushes a side branch.
# Right: her push goes through. Control: she fetches first.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, 'a')" ana ben
rules hold backlog
lands office "UPDATE t SET a = 'office'"
step ana sync
gives 0 ana switch -c side; edit ana "INSERT INTO t VALUES (2, 'a')"; gives 0 ana push origin side
waits ben "UPDATE t SET a = 'ben'"
edit ana "INSERT INTO t VALUES (3, 'a')"
trigger || gives 0 ana fetch
must ana push origin side
