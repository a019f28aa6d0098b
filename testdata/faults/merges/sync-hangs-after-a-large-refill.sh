#!/usr/bin/env bash
# M63. The office refreshes 150,000 totals with DELETE and INSERT ... SELECT. Ben has written a note at one of them.
# Expected: his sync ends in 30 seconds, landed or waiting. Control: the office refreshes them with UPDATE.
# timed
. "$(dirname "$0")/../lib.sh"
numbers="WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 150000)"
start "CREATE TABLE totals (id INTEGER PRIMARY KEY, total INTEGER, note TEXT); INSERT INTO totals $numbers SELECT i, 0, NULL FROM c" ben
edit ben "UPDATE totals SET note = 'check' WHERE id = 5"
send office "$(pick "DELETE FROM totals; INSERT INTO totals $numbers SELECT i, 1, NULL FROM c" "UPDATE totals SET total = 1")"
TABLETRAIL_AUTHOR="ben <ben@example.org>" timeout -s KILL 30 "$T" -C ben sync
case $? in 0 | 3) ;; *) wrong "his sync didn't end well in 30 seconds" ;; esac
