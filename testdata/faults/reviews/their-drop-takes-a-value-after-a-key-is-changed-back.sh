#!/usr/bin/env bash
# R72. Ana drops `note`, in which the office has written. In the review the curator gives the table another key, adds a row with a note,
# puts the first key back, and takes theirs. Right: that is refused, since it would drop what she typed. Control: the other key stays.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL)" ana
lands office "UPDATE t SET note = 'dry' WHERE id = 1"
waits ana "ALTER TABLE t DROP COLUMN note"
retype() { echo "ALTER TABLE t ALTER COLUMN id TYPE $1"; }
rebuild() { echo "CREATE TABLE u (id INTEGER, name TEXT, note TEXT, PRIMARY KEY ($1)); INSERT INTO u SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t"; }
story() {
  gives 3 office review
  gives 0 office sql "$1"
  gives 0 office sql "INSERT INTO t VALUES (7, 'marsh', 'otter seen')"
  trigger && gives 0 office sql "$2"
  refused 'by hand' office resolve --theirs || wrong "the note is gone after: $1; $2"
  gives 0 office merge --abort
}
story "$(retype TEXT)" "$(retype INTEGER)"
story "$(rebuild name)" "$(rebuild id)"
right "the answer minds what was typed"
