#!/usr/bin/env bash
# V10. Ana settles her linked file's clash over a count or a whole row, or with a third value, and Ben changes that row again before she syncs.
# Right: only that row waits, and either answer in the review gives that side's row. Control: she makes her change with SQL.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, x INTEGER); INSERT INTO t SELECT value, 4, 4 FROM generate_series(1, 30);
  CREATE TABLE u (id INTEGER PRIMARY KEY)" ana ben
must on ana link "$W/ana.sqlite"
id=0
# try BENS FILES ANSWER SQL OURS THEIRS: Ben's edit, the file's, her answer, the same by SQL, and the row after each answer in the review.
try() {
  local side
  for side in ours theirs; do
    id=$((id + 1))
    save ben "$1 WHERE id = $id"; hears ana
    if triggered; then
      must sqlite3 ana.sqlite "$2 WHERE id = $id"; exits 3 on ana sync -m file; must on ana sql "UPDATE trail_conflicts SET $3"
    else
      must on ana sql "$4 WHERE id = $id"
    fi
    save ben "$1 WHERE id = $id"; exits 3 on ana sync -m mine
    edit ana "INSERT INTO u VALUES ($id)"; quiet ana sync
    hears office
    [ "$(ask office "SELECT max(id) FROM u")" = $id ] || wrong "after $2 and $3, her later work waits too"
    exits 3 on office review; must on office resolve --$side; must on office sync -m review; must on ana sync; must on ben sync
    local got wanted=$5
    [ $side = ours ] || wanted=$6
    got=$(ask ana "SELECT n, x FROM t WHERE id = $id")
    [ "$got" = "$wanted" ] || wrong "after $2 and $3, $side gives '$got', and not '$wanted'"
  done
}
try "UPDATE t SET n = n + 1" "UPDATE t SET n = 20" "take = 'theirs'" "UPDATE t SET n = 20" 6,4 20,4
try "UPDATE t SET n = n + 1" "UPDATE t SET n = 9" "value = 6" "UPDATE t SET n = 6" 6,4 6,4
try "UPDATE t SET x = x + 1" "UPDATE t SET x = 20" "value = 21" "UPDATE t SET x = 21" 4,6 4,21
try "UPDATE t SET x = x + 1" "DELETE FROM t" "take = 'theirs'" "DELETE FROM t" 4,6 ""
right "each time, one row waited"
