#!/usr/bin/env bash
# Ana drops `note`, in which the office has written. In the review the curator enters the marsh with a note, corrects its key, and takes theirs.
# Right: that is refused, since it would drop what she typed. Today the note goes without a word. Control: she enters it under the right key at once.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL)" ana
save office "UPDATE t SET note = 'dry'"
clash ana "ALTER TABLE t DROP COLUMN note"
exits 3 on office review
triggered && key=7 || key=8
must on office sql "INSERT INTO t VALUES ($key, 'marsh', 'otter seen')"
must on office sql "UPDATE t SET id = 8 WHERE id = 7"
cleanly_refused 'by hand' office resolve --theirs && right "the answer is refused"
on office sql "SELECT * FROM t" | grep -q 'otter seen' || wrong "the note that she typed is gone"
