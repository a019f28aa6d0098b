#!/usr/bin/env bash
# The office has dropped `grams`, and Ana and Ben have written in it. In the review of both the curator makes a view that reads it, and takes
# ours. Right: the view can be read, or goes, or is asked about. Today it lands, and no laptop can read it. Control: it reads another column.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, grams INT, n INT); INSERT INTO t VALUES (1, 1, 1), (2, 2, 2)" ana ben
save office "ALTER TABLE t DROP grams"
clash ana "UPDATE t SET grams = 5 WHERE id = 1"
clash ben "UPDATE t SET grams = 6 WHERE id = 2"
exits 3 on office review
triggered && column=grams || column=n
must on office sql "CREATE VIEW v AS SELECT $column FROM t"
finish office ours
does office sync -m review
does ana sync
said=$(on ana sql "SELECT * FROM v" 2>&1) || grep -q 'no such table: v' <<<"$said" || wrong "the view has landed broken: $said"
right "no view is broken"
