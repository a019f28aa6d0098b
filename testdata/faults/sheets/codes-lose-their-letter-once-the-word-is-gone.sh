#!/usr/bin/env bash
# An export has the plots 12E, 13E and gate. The row of gate is filtered out, and R then reads and saves the rest, which turns the codes into numbers.
# Expected: the codes are kept, or asked about. With CONTROL=1 the table has 15 for gate.
. "$(dirname "$0")/../lib.sh"
control_may_ask=1
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, plot TEXT, n INTEGER); INSERT INTO t VALUES (1, '12E', 1), (2, '13E', 2), (3, '$(pick gate 15)', 3)"
must on office export t "$W/t.csv"
printf '"id","plot","n"\n1,12,9\n2,13,2\n' >t.csv # as write.csv gives it
imports "may be an edit" office --update t "$W/t.csv"
want plots "$(ask office "SELECT plot FROM t WHERE id < 3 ORDER BY id")" "12E 13E"
