#!/usr/bin/env bash
# R52. Lou merges main into lab, and her sync there clashes and is rejected. The office then merges lab into main.
# Right: nothing is asked about main's own work, which nobody turned down. Control: Lou doesn't merge main first.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, m INTEGER); INSERT INTO t VALUES (1, 1);
  CREATE TABLE c (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO c VALUES (1, 'old')" lou max
lab lou max
lands office "UPDATE t SET m = 20"
lands max "UPDATE c SET v = 'max'"
edit lou "UPDATE c SET v = 'lou'"; gives 0 lou fetch
trigger && gives 0 lou merge origin/main
gives 3 lou sync
step max sync; gives 0 max review --reject "$(branches max)" -m No
step office sync; must office merge origin/lab
asked office && wrong "the merge asks: $(conflicts office)"
want "the tables" "$(ask office "SELECT m, v FROM t, c")" 20,max
