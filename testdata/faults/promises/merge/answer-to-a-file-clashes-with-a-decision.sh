#!/usr/bin/env bash
# B70. Ana gives up her linked file's edit of a cell. A curator settles another clash in that cell before she syncs.
# Right: her sync lands, since it changes nothing there. Control: she never edits that cell in the file.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, x INTEGER); INSERT INTO t VALUES (1, 4, 4);
  CREATE TABLE u (name TEXT PRIMARY KEY)" ana ben cy
must on ana link "$W/ana.sqlite"
for column in x n; do
  save ben "UPDATE t SET $column = 5"; hears ana; hears cy
  must sqlite3 ana.sqlite "INSERT INTO u VALUES ('$column')"
  if triggered; then
    must sqlite3 ana.sqlite "UPDATE t SET $column = 20"; exits 3 on ana commit -m file; must on ana resolve --ours
  fi
  must on ana commit -m file
  save ben "UPDATE t SET $column = 6"
  edit cy "UPDATE t SET $column = 7"; exits 3 on cy sync
  hears office; exits 3 on office review; must on office resolve --theirs; must on office sync -m review; hears ben
  run on ana sync
  ((code == 0)) || wrong "her sync waits, though she left $column alone"
  [ "$(ask ana "SELECT $column FROM t")" = 7 ] || wrong "the curator's answer for $column is gone"
done
right "her syncs landed"
