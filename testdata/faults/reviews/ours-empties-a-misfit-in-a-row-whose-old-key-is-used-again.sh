#!/usr/bin/env bash
# The office adds `depth TEXT` and writes 'shallow', and Ana adds `depth INTEGER`. The curator takes their type, and is asked about 'shallow'.
# She renumbers that row, enters the marsh under its old key, and takes ours. Right: the weir's depth is 'shallow'. Control: the marsh has a new key.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir'), (2, 'ford')" ana
save office "ALTER TABLE t ADD depth TEXT; UPDATE t SET depth = 'shallow' WHERE id = 1"
clash ana "ALTER TABLE t ADD depth INTEGER"
exits 3 on office review
step office resolve --theirs
asked office || wrong "nothing asks about the misfit"
triggered && key=1 || key=8
must on office sql "UPDATE t SET id = 5 WHERE id = 1"
must on office sql "INSERT INTO t VALUES ($key, 'marsh', 3)"
given "ours" "$(ask office "SELECT ours FROM trail_conflicts")" shallow
finish office ours
want "the depths" "$(ask office "SELECT name, depth FROM t ORDER BY name")" "ford, marsh,3 weir,shallow"
