#!/usr/bin/env bash
# The base is 10, the office's 20 has landed, and Ben's 30 and Dan's 40 wait. The curator takes Dan's, and then ours for what is left.
# Right: the cell holds what trail_conflicts listed as ours. Today it lists 20 and leaves 40. Control: the curator keeps ours against Dan too.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 10)" ben dan
save office "UPDATE t SET a = 20"
clash ben "UPDATE t SET a = 30"
clash dan "UPDATE t SET a = 40"
exits 3 on office review
triggered && side=theirs || side=ours
step office resolve "--$side" --where "theirs = 40"
given "the open conflicts" "$(ask office "SELECT count(*) FROM trail_conflicts")" 1
listed=$(ask office "SELECT ours FROM trail_conflicts")
finish office ours
want "the cell" "$(ask office "SELECT a FROM t")" "$listed"
