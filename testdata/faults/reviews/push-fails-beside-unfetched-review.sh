#!/usr/bin/env bash
# Ben's sync waits whole, which leaves main as it was. Ana, who has not fetched since, pushes a side branch.
# Right: her push goes through. Control: she fetches first.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, 'a')" ana ben
set_rules hold backlog
save office "UPDATE t SET a = 'office'"
step ana sync
must on ana switch -c side; edit ana "INSERT INTO t VALUES (2, 'a')"; must on ana push origin side
clash ben "UPDATE t SET a = 'ben'"
edit ana "INSERT INTO t VALUES (3, 'a')"
triggered || must on ana fetch
does ana push origin side
