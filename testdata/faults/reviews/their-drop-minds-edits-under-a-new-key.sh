#!/usr/bin/env bash
# R72. Ana drops `note`, in which the office has written. In the review the curator types a note, gives the table another key, and takes theirs.
# Right: that is refused, since it would drop what she typed. Control: she types no note, and the answer is taken.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL)" ana
save office "UPDATE t SET note = 'dry' WHERE id = 1"
clash ana "ALTER TABLE t DROP COLUMN note"
retype="ALTER TABLE t ALTER COLUMN id TYPE TEXT"
rebuild="CREATE TABLE u (id INTEGER, name TEXT PRIMARY KEY, note TEXT); INSERT INTO u SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t"
for typing in "INSERT INTO t VALUES (7, 'marsh', 'otter seen')" "UPDATE t SET note = 'otter seen' WHERE id = 2"; do
  for rekeying in "$retype" "$rebuild"; do
    exits 3 on office review
    triggered && must on office sql "$typing"
    must on office sql "$rekeying"
    if cleanly_refused 'by hand' office resolve --theirs; then
      triggered || wrong "the answer is refused after only: $rekeying"
    else
      triggered && wrong "the note is gone after: $typing; $rekeying"
    fi
    must on office merge --abort
  done
done
right "the answer minds what was typed"
