#!/usr/bin/env bash
# Each site names the one upstream, with ON UPDATE CASCADE. One UPDATE numbers the sites from 0, and gives the pool,
# which has no upstream yet, one. Expected: the ford stays below the weir, and the mill below the ford, as in SQLite; or a refusal.
# CONTROL=1 does the two things in two statements.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
A sql "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, upstream INTEGER REFERENCES sites ON UPDATE CASCADE);
  INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', 1), (3, 'mill', 2), (4, 'pool', NULL)" || exit 2
fill="upstream = CASE name WHEN 'pool' THEN 0 ELSE upstream END"
change="UPDATE sites SET id = id - 1, $fill"
[ -n "${CONTROL:-}" ] && change="UPDATE sites SET id = id - 1; UPDATE sites SET $fill"
try a sql "$change"
want "each site, and the one upstream" "$(ask a "SELECT s.name, u.name FROM sites s JOIN sites u ON s.upstream = u.id ORDER BY s.id")" "ford,weir mill,ford pool,weir"
