#!/usr/bin/env bash
# A table is dropped and made again. The history shows its old row as deleted, or not at all. CONTROL=1 does both in one commit.
. "$(dirname "$0")/../lib.sh"
table="CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)"
alone "$table; INSERT INTO counts VALUES (1, 5)"
must on office sql "DROP TABLE counts"
control || must on office commit -m dropped
must on office sql "$table; INSERT INTO counts VALUES (2, 7)"; must on office commit -m again
want "the rows that were added and never deleted" \
  "$(ask office "SELECT id FROM trail_history_counts GROUP BY id HAVING sum(commit_change = 'added') > sum(commit_change = 'deleted')")" 2
