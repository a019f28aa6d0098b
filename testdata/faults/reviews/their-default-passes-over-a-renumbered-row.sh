#!/usr/bin/env bash
# Both add `depth`, with the defaults 0 and 5, and nobody writes in it. In the review the curator renumbers the weir, and takes their default.
# Right: its depth is 5, as in every row, or the answer is refused. Today it keeps the default that was turned down. Control: she renames it.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir'), (2, 'ford')" ana
save office "ALTER TABLE t ADD depth INT DEFAULT 0"
clash ana "ALTER TABLE t ADD depth INT DEFAULT 5"
exits 3 on office review
triggered && change="id = 7" || change="name = 'upper weir'"
must on office sql "UPDATE t SET $change WHERE id = 1"
cleanly_refused 'by hand' office resolve --theirs && right "the answer is refused"
want "the depths" "$(ask office "SELECT depth FROM t")" "5 5"
