#!/usr/bin/env bash
# R97, P60. Two branches wait. One's new row has no conflict, but cannot stay if the other has its way. The curator takes theirs for all, with the branches in either order.
# Right: the new row is still there and a conflict row asks, and a second call ends the review. Control: both can have their way, and one call ends it.
. "$(dirname "$0")/../lib.sh"

# story TITLE SCHEMA OFFICE NEW HARMLESS OTHER: the control has HARMLESS in place of NEW. Each adds the row 'new' to t.
story() {
  local one first=$4 again=1
  triggered || first=$5 again=0
  for one in ana zoe; do
    cd "$(mktemp -d -p "$W")" || exit 2
    start "$2; CREATE TABLE days (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO days VALUES (1, 'a')" $one ben
    set_rules hold backlog
    save office "$3; UPDATE days SET note = 'dry'"
    clash $one "$first; UPDATE days SET note = 'wet'"
    clash ben "$6"
    exits 3 on office review
    does office resolve --theirs
    want "$1, $one: the new row" "$(ask office "SELECT count(*) FROM t WHERE id = 'new'")" 1
    want "$1, $one: asks again" "$(ask office "SELECT count(*) > 0 FROM trail_conflicts")" $again
    triggered && does office resolve --theirs
    want "$1, $one: conflict rows at the end" "$(ask office "SELECT count(*) FROM trail_conflicts")" 0
  done
}

story "one ring" "CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT, ring INT UNIQUE); INSERT INTO t VALUES ('old', 'a', 5)" \
  "DELETE FROM t" \
  "DELETE FROM t; INSERT INTO t VALUES ('new', 'b', 5)" "INSERT INTO t VALUES ('new', 'b', 6)" \
  "UPDATE t SET note = 'corrected'"

story "a deleted site" "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE t (id TEXT PRIMARY KEY, site INT REFERENCES sites); INSERT INTO t VALUES ('old', 2)" \
  "UPDATE sites SET name = 'office'; INSERT INTO t VALUES ('office', 1)" \
  "INSERT INTO t VALUES ('new', 1)" "INSERT INTO t VALUES ('new', 2)" \
  "DELETE FROM sites WHERE id = 1"
