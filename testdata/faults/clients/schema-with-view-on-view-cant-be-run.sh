#!/usr/bin/env bash
# One view reads another whose name comes later in the alphabet. Expected: what schema prints makes the same tables and views in a new
# database, as its help says. CONTROL=1 gives the outer view the later name.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a && q "$T" init b || exit 2
outer=by_site; [ -n "${CONTROL:-}" ] && outer=totals
A sql "CREATE TABLE counts (id INTEGER PRIMARY KEY, site TEXT, n INTEGER); CREATE VIEW seen AS SELECT * FROM counts WHERE n > 0;
  CREATE VIEW $outer AS SELECT site, sum(n) FROM seen GROUP BY site" && A schema >schema.sql || exit 2
B sql <schema.sql
want "the exit code" $? 0
