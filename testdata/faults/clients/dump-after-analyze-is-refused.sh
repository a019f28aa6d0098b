#!/usr/bin/env bash
# sql.md says that a dump can be loaded, and that ANALYZE does nothing. This is what sqlite3's .dump writes once ANALYZE has run.
# Expected: it loads. CONTROL=1 leaves out the two lines about statistics.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
{
  echo "PRAGMA foreign_keys=OFF; BEGIN TRANSACTION;"
  echo "CREATE TABLE t(id integer primary key, name text); INSERT INTO t VALUES(1,'weir');"
  [ -n "${CONTROL:-}" ] || echo "ANALYZE sqlite_schema; INSERT INTO sqlite_stat1 VALUES('t','by_name','1 1');"
  echo "CREATE INDEX by_name ON t(name); COMMIT;"
} | A sql
want "the exit code" $? 0
