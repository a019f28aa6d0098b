#!/usr/bin/env bash
# Everybody only adds to a count. Dan's note in its row clashes with Ana's. Cy has Dan's and Ben's work from the stick, and settles the
# notes with a pull. Before she syncs, Ben carries the stick home, where Dan's row is held. Ana adds once more.
# Right: the count ends at 85, by itself or by `resolve --add`. Today it is 69 against 21, and add is refused. Control: Cy syncs before Ben.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO t VALUES (1, 0, '')" ana ben cy dan
for n in ben cy dan; do quiet $n remote add stick "$PWD/stick"; done
work ana "UPDATE t SET n = n + 4, note = 'dry'"
quiet dan sql "UPDATE t SET n = n + 16, note = 'wet'"; quiet dan sync stick -m Dan || exit 2
quiet ben sql "UPDATE t SET n = n + 1"; quiet ben sync stick -m Ben || exit 2
quiet cy sync stick; quiet cy pull; quiet cy resolve --ours; quiet cy commit -m Settled || exit 2
[ -z "$CONTROL" ] || quiet cy sync
quiet ben sync
work ana "UPDATE t SET n = n + 64"
on cy sync
quiet office sync; quiet office review
on office sql "SELECT column_name, base, ours, theirs FROM trail_conflicts"
on office resolve --add
want "conflict rows about the count" "$(ask office "SELECT count(*) FROM trail_conflicts WHERE column_name = 'n'")" 0
want "the count" "$(ask office "SELECT n FROM t")" 85
