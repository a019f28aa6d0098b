#!/usr/bin/env bash
# Both add `depth`, with the defaults 0 and 5. In the review one statement of the curator's renumbers two pits, and corrects the first one's
# depth from 3 to 0, which the other has too. She takes their default. Right: her 0 stays, or the answer is refused. Today it becomes 5.
# Control: the other row is of another kind, so the two don't look alike.
. "$(dirname "$0")/../lib.sh"
triggered && kind=pit || kind=pond
start "CREATE TABLE t (id INTEGER PRIMARY KEY, kind TEXT); INSERT INTO t VALUES (1, 'pit'), (2, '$kind')" ana
save office "ALTER TABLE t ADD depth INT DEFAULT 0; UPDATE t SET depth = 3 WHERE id = 1"
clash ana "ALTER TABLE t ADD depth INT DEFAULT 5"
exits 3 on office review
must on office sql "UPDATE t SET id = id + 10, depth = 0"
cleanly_refused 'by hand' office resolve --theirs && right "the answer is refused"
want "the corrected depth" "$(ask office "SELECT depth FROM t WHERE id = 11")" 0
