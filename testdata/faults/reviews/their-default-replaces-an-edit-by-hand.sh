#!/usr/bin/env bash
# Both add `depth`, with the defaults 0 and 5. In the review the curator corrects a depth from 3 to 0, and takes their default.
# Right: her 0 stays, or the answer is refused. Today it becomes 5. Control: she corrects it to 1.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2)" ana
save office "ALTER TABLE t ADD depth INT DEFAULT 0; UPDATE t SET depth = 3 WHERE id = 1"
clash ana "ALTER TABLE t ADD depth INT DEFAULT 5"
exits 3 on office review
triggered && typed=0 || typed=1
must on office sql "UPDATE t SET depth = $typed WHERE id = 1"
cleanly_refused 'by hand' office resolve --theirs && right "the answer is refused"
want "the depth" "$(ask office "SELECT depth FROM t WHERE id = 1")" $typed
