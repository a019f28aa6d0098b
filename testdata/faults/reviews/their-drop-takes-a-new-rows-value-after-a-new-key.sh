#!/usr/bin/env bash
# R72. Ana drops `note`, in which the office has written. In the review the curator enters the marsh with a note, makes the key TEXT, and takes theirs.
# Right: that is refused, since it would drop what she typed. Control: she leaves the key's type alone.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL)" ana
save office "UPDATE t SET note = 'dry'"
clash ana "ALTER TABLE t DROP COLUMN note"
exits 3 on office review
must on office sql "INSERT INTO t VALUES (7, 'marsh', 'otter seen')"
triggered && must on office sql "ALTER TABLE t ALTER COLUMN id TYPE TEXT"
cleanly_refused 'by hand' office resolve --theirs && right "the answer is refused"
on office sql "SELECT * FROM t" | grep -q 'otter seen' || wrong "the note that she typed is gone"
