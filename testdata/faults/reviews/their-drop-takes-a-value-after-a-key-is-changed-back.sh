#!/usr/bin/env bash
# R72. Ana drops `note`, in which the office has written. In the review the curator gives the table another key, adds a row with a note,
# puts the first key back, and takes theirs. Right: that is refused, since it would drop what she typed. Control: the other key stays.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL)" ana
save office "UPDATE t SET note = 'dry' WHERE id = 1"
clash ana "ALTER TABLE t DROP COLUMN note"
retype() { echo "ALTER TABLE t ALTER COLUMN id TYPE $1"; }
rebuild() { echo "CREATE TABLE u (id INTEGER, name TEXT, note TEXT, PRIMARY KEY ($1)); INSERT INTO u SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t"; }
story() {
  exits 3 on office review
  must on office sql "$1"
  must on office sql "INSERT INTO t VALUES (7, 'marsh', 'otter seen')"
  triggered && must on office sql "$2"
  cleanly_refused 'by hand' office resolve --theirs || wrong "the note is gone after: $1; $2"
  must on office merge --abort
}
story "$(retype TEXT)" "$(retype INTEGER)"
story "$(rebuild name)" "$(rebuild id)"
right "the answer minds what was typed"
