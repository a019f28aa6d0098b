#!/usr/bin/env bash
# Ben adds 1 to a count and writes a note, which clashes. He closes the lid before he hears of the hold (here a copy of his folder syncs), and adds 4.
# Cy's review of his row waits, since Ana has changed the note again and added 16. Ben then syncs.
# Right: after the review the count is 21. Control: Ben syncs before Cy.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO t VALUES (1, 0, '')" ana ben cy
work ana "UPDATE t SET note = 'dry'"
quiet ben sql "UPDATE t SET n = n + 1, note = 'wet'"; quiet ben commit -m Ben || exit 2
cp -r ben lid; TABLETRAIL_AUTHOR="ben <ben@example.org>" q "$T" -C lid sync; [ $? = 3 ] || exit 2
quiet ben sql "UPDATE t SET n = n + 4"; quiet ben commit -m More || exit 2
quiet cy sync; quiet cy review; quiet cy resolve --theirs; quiet cy commit -m Review || exit 2
work ana "UPDATE t SET n = n + 16, note = 'damp'"
[ -z "$CONTROL" ] || quiet ben sync
quiet cy sync; [ $? = 3 ] || exit 2
on ben sync
# The two branches are named by hashes. A plain review takes Ben's own first in about half of all runs.
quiet office sync
quiet office review "$(ask office "SELECT branch FROM trail_held WHERE held LIKE '%\"n\":5,%'")"; [ $? = 3 ] || exit 2
quiet office resolve --ours --where "column_name = 'note'"; on office resolve --add
want "conflict rows" "$(ask office "SELECT column_name, base, ours, theirs FROM trail_conflicts")" ""
want "the count" "$(ask office "SELECT n FROM t")" 21
