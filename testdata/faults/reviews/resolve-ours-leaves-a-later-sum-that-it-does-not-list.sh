#!/usr/bin/env bash
# W13. The base is 10, the office's 20 has landed, and Ben's 30 and Dan's addition of 5 wait. The curator adds Dan's, and takes ours for what is left.
# Right: the cell holds what trail_conflicts listed as ours. Control: the curator keeps ours against Dan too.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a COUNTER); INSERT INTO t VALUES (1, 10)" ben dan
save office "UPDATE t SET a = 20"
clash ben "UPDATE t SET a = 30"
clash dan "UPDATE t SET a = a + 5"
exits 3 on office review
triggered && answer=add || answer=ours
step office resolve "--$answer" --where "theirs = 15"
given "the open conflicts" "$(ask office "SELECT count(*) FROM trail_conflicts")" 1
listed=$(ask office "SELECT ours FROM trail_conflicts")
finish office ours
want "the cell" "$(ask office "SELECT a FROM t")" "$listed"
