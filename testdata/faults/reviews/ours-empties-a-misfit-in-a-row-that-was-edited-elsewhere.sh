#!/usr/bin/env bash
# The office adds `depth TEXT` and writes 'shallow', and Ana adds `depth INTEGER`. The curator writes a note in that row, and takes their type.
# She is asked about 'shallow', and takes ours. Right: the depth is 'shallow'. Today it is NULL. Control: the note is in another row.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO t VALUES (1, NULL), (2, NULL)" ana
save office "ALTER TABLE t ADD depth TEXT; UPDATE t SET depth = 'shallow' WHERE id = 1"
clash ana "ALTER TABLE t ADD depth INTEGER"
exits 3 on office review
triggered && row=1 || row=2
must on office sql "UPDATE t SET note = 'checked' WHERE id = $row"
cleanly_refused 'by hand' office resolve --theirs && right "the answer is refused"
conflicts office
finish office ours
want "the depth" "$(ask office "SELECT depth FROM t WHERE id = 1")" shallow
