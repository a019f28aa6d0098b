#!/usr/bin/env bash
# The office adds `depth TEXT` and writes 'shallow', and Ana adds `depth INTEGER`. The curator takes their type, and is asked about 'shallow'.
# She renumbers that row, and takes ours. Right: the depth is 'shallow'. Today it is NULL, with no word. Control: she renumbers another row.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir'), (2, 'ford')" ana
save office "ALTER TABLE t ADD depth TEXT; UPDATE t SET depth = 'shallow' WHERE id = 1"
clash ana "ALTER TABLE t ADD depth INTEGER"
exits 3 on office review
step office resolve --theirs
asked office || wrong "nothing asks about the misfit"
triggered && row=1 || row=2
must on office sql "UPDATE t SET id = 5 WHERE id = $row"
given "ours" "$(ask office "SELECT ours FROM trail_conflicts")" shallow
finish office ours
want "the depth" "$(ask office "SELECT depth FROM t WHERE name = 'weir'")" shallow
