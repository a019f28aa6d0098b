#!/usr/bin/env bash
# Both add `depth`, with the defaults 0 and 5, and nobody writes in it. In the review the curator renumbers the weir, enters the marsh under
# its old key, and takes their default. Right: the weir's depth is 5, or the answer is refused. Today it keeps the 0. Control: the marsh has a new key.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir'), (2, 'ford')" ana
save office "ALTER TABLE t ADD depth INT DEFAULT 0"
clash ana "ALTER TABLE t ADD depth INT DEFAULT 5"
exits 3 on office review
triggered && key=1 || key=8
must on office sql "UPDATE t SET id = 7 WHERE id = 1"
must on office sql "INSERT INTO t VALUES ($key, 'marsh', 3)"
cleanly_refused 'by hand' office resolve --theirs && right "the answer is refused"
want "the depths" "$(ask office "SELECT name, depth FROM t ORDER BY name")" "ford,5 marsh,3 weir,5"
