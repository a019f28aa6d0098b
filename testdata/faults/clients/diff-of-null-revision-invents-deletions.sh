#!/usr/bin/env bash
# Nobody has ever deleted a row. A query joins each commit of trail_log with trail_diff of its first parent, and asks which deleted rows.
# The first commit has no parent, so that argument is NULL. Expected: no deletions, or a refusal. CONTROL=1 leaves the first commit out.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
A sql "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 12), (2, 4)" && quiet a commit -m start || exit 2
commits=trail_log; [ -n "${CONTROL:-}" ] && commits="(SELECT * FROM trail_log WHERE parents <> '[]' LIMIT 1000)"
deleted="FROM $commits AS l, trail_diff(l.parents ->> 0, l.commit_hash) AS d WHERE d.change = 'deleted'"
try a sql "SELECT l.message, d.table_name, d.row_key $deleted"
want "rows that were deleted" "$(ask a "SELECT count(*) $deleted")" 0
