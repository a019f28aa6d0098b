#!/usr/bin/env bash
# The office adds `depth TEXT` and writes 'shallow', and Ana adds `depth INTEGER`. The curator writes a note in that row, and takes their type.
# She is asked about 'shallow', and takes ours. Right: the depth is 'shallow'. Today it is NULL. Control: the note is in another row.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO t VALUES (1, NULL), (2, NULL)" ana
lands office "ALTER TABLE t ADD depth TEXT; UPDATE t SET depth = 'shallow' WHERE id = 1"
waits ana "ALTER TABLE t ADD depth INTEGER"
gives 3 office review
trigger && row=1 || row=2
gives 0 office sql "UPDATE t SET note = 'checked' WHERE id = $row"
refused 'by hand' office resolve --theirs && right "the answer is refused"
conflicts office
finish office ours
want "the depth" "$(ask office "SELECT depth FROM t WHERE id = 1")" shallow
