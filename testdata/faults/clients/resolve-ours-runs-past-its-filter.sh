#!/usr/bin/env bash
# Four counts clash. The curator turns down the other side's outliers: resolve --ours, where theirs is above the mean of all theirs.
# conflicts lists one row for that condition. Expected: that row is settled, and three stay. CONTROL=1 writes the mean as a number.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
edit() { q A sql "$1" && q A commit -m work || exit 2; }
edit "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 1), (2, 1), (3, 1), (4, 1)"
q A branch field && q A switch field || exit 2
edit "UPDATE counts SET n = CASE id WHEN 4 THEN 900 ELSE 10 + id END"
q A switch main || exit 2
edit "UPDATE counts SET n = 5"
q A merge field; [ $? = 3 ] || exit 2
mean="(SELECT avg(theirs) FROM trail_conflicts)"; [ -n "${CONTROL:-}" ] && mean=234
A conflicts --where "theirs > $mean"
[ "$(ask a "SELECT count(*) FROM trail_conflicts WHERE theirs > $mean")" = 1 ] || exit 2
try a resolve --ours --where "theirs > $mean"
want "conflict rows that are left" "$(ask a "SELECT count(*) FROM trail_conflicts")" 3
