#!/usr/bin/env bash
# A count is 10. Ana types 30, Ben adds 2, Caz adds 4, and main adds 1. The curator types 100, takes Caz's side, and then
# adds up what is left by ours + theirs - base. Ben's row must show its true base, so that his 2 count.
# In the control she takes Ben's side first.
. "$(dirname "$0")/../lib.sh"
first=caz; [ -n "${CONTROL:-}" ] && first=ben
q "$T" init office
change() { q on office sql "$1" && q on office commit -m work || exit 2; }
change "CREATE TABLE tally (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO tally VALUES (1, 10)"
for work in "ana 30" "ben n+2" "caz n+4"; do
  q on office switch -c "${work% *}" || exit 2
  change "UPDATE tally SET n = ${work#* }"
  q on office switch main || exit 2
done
change "UPDATE tally SET n = n + 1"
q on office merge ana ben caz
q on office sql "UPDATE trail_conflicts SET value = 100" || exit 2
q on office sql "UPDATE trail_conflicts SET take = 'theirs' WHERE source = '$first'" || exit 2
for _ in 1 2; do q on office sql "UPDATE trail_conflicts SET value = ours + theirs - base" || exit 2; done
want "the count" "$(ask office "SELECT n FROM tally")" 16
