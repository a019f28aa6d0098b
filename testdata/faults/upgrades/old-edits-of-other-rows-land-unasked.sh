#!/usr/bin/env bash
# Ana and Ben have unsent work of 0.4.0, in different rows of one table. The office works in a third after the upgrade.
# Right: all of it lands, and so do their additions to one count. Control: the work is of this release.
. "$(dirname "$0")/../lib.sh"
! triggered || old
start "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT, n COUNTER); INSERT INTO t VALUES (1, '', 0), (2, '', 0), (3, '', 0), (4, '', 0), (5, 'sum', 0)" ana ben
edit ana "UPDATE t SET note = 'ana' WHERE id = 1; UPDATE t SET n = n + 1 WHERE id = 5; INSERT INTO t VALUES (6, 'ana', 0)"
edit ben "DELETE FROM t WHERE id = 4; UPDATE t SET n = n + 10 WHERE id = 5"; enter ben "UPDATE t SET note = 'ben' WHERE id = 2"
new
save office "UPDATE t SET note = 'office' WHERE id = 3; UPDATE t SET n = n + 100 WHERE id = 5"
for name in ana ben office; do runs $name sync -m work; want "the exit code of that sync" $code 0; done
want "the rows" "$(ask office "SELECT * FROM t")" "1,ana,0 2,ben,0 3,office,0 5,sum,111 6,ana,0"
