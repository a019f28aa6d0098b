#!/usr/bin/env bash
# The office has dropped `grams`, and Ana and Ben have written in it. In the review of both the curator makes a view that reads it, and takes
# ours. Right: the view can be read, or goes, or is asked about. Today it lands, and no laptop can read it. Control: it reads another column.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, grams INT, n INT); INSERT INTO t VALUES (1, 1, 1), (2, 2, 2)" ana ben
lands office "ALTER TABLE t DROP grams"
waits ana "UPDATE t SET grams = 5 WHERE id = 1"
waits ben "UPDATE t SET grams = 6 WHERE id = 2"
gives 3 office review
trigger && column=grams || column=n
gives 0 office sql "CREATE VIEW v AS SELECT $column FROM t"
finish office ours
must office sync -m review
must ana sync
out=$(on ana sql "SELECT * FROM v" 2>&1) || grep -q 'no such table: v' <<<"$out" || wrong "the view has landed broken: $out"
right "no view is broken"
