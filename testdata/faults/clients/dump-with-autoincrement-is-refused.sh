#!/usr/bin/env bash
# sql.md says that a dump can be loaded, and that AUTOINCREMENT is accepted. This is what sqlite3's .dump writes for such a table.
# Expected: it loads. CONTROL=1 leaves out the two lines about sqlite_sequence.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
{
  echo "PRAGMA foreign_keys=OFF; BEGIN TRANSACTION;"
  echo "CREATE TABLE t(id integer primary key autoincrement, name text); INSERT INTO t VALUES(1,'weir');"
  [ -n "${CONTROL:-}" ] || echo "DELETE FROM sqlite_sequence; INSERT INTO sqlite_sequence VALUES('t',1);"
  echo "COMMIT;"
} | A sql
want "the exit code" $? 0
