#!/usr/bin/env bash
# Three counts clash. One UPDATE of trail_conflicts takes theirs for the first, gives the second a value, and has no answer for the third.
# Expected: the third stays a conflict row, as it does when only take is set; or the statement is refused. CONTROL=1 uses two statements.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
edit() { q A sql "$1" && q A commit -m work || exit 2; }
edit "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 1), (2, 1), (3, 1)"
q A branch field && q A switch field || exit 2
edit "UPDATE counts SET n = 7"
q A switch main || exit 2
edit "UPDATE counts SET n = 5"
q A merge field; [ $? = 3 ] || exit 2
answer="UPDATE trail_conflicts_counts SET take = CASE id WHEN 1 THEN 'theirs' END"
if [ -n "${CONTROL:-}" ]; then answer+="; UPDATE trail_conflicts_counts SET value = 6 WHERE id = 2"; else answer+=", value = CASE id WHEN 2 THEN 6 END"; fi
try a sql "$answer"
want "the counts, and the conflict rows" "$(ask a "SELECT id, n FROM counts") / $(ask a "SELECT count(*) FROM trail_conflicts")" "1,7 2,6 3,5 / 1"
