#!/usr/bin/env bash
# A logger's SQLite file has -999 for no reading, and the import is told so with --null -999. Expected: no -999 in the table.
# CONTROL=1 keeps the readings in an INTEGER column of the file, and not in a REAL one.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
type=REAL; [ -n "${CONTROL:-}" ] && type=INTEGER
lite logger.sqlite "CREATE TABLE readings (id INTEGER PRIMARY KEY, depth $type); INSERT INTO readings VALUES (1, 12), (2, -999), (3, 14)"
try a import readings logger.sqlite --null -999
want "the mean depth" "$(ask a "SELECT avg(depth) FROM readings")" 13.0
