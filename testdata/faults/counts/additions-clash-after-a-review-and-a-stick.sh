#!/usr/bin/env bash
# M52. Everybody only adds to a count. Dan takes Ben's held note, and a copy of his folder sends that. Cy adds again and writes another
# note, on the stick, and Dan pulls that and keeps his note. Right: the count ends at 21, by itself or by `resolve --add`.
# Control: Cy writes no other note.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO t VALUES (1, 0, '')" ana ben cy dan
for n in cy dan; do quiet $n remote add stick "$PWD/stick"; done
quiet ana sql "UPDATE t SET n = n + 1"; quiet ana commit -m Ana || exit 2
work cy "UPDATE t SET n = n + 4, note = 'dry'"
quiet ben sql "UPDATE t SET note = 'wet'"; quiet ben sync -m Ben; [ $? = 3 ] || exit 2
quiet ana sync; quiet dan sync; quiet dan sync stick
quiet dan review; quiet dan resolve --theirs; quiet dan commit -m Wet || exit 2
cp -a dan lid; quiet lid sync
quiet cy sql "UPDATE t SET n = n + 16$([ -n "$CONTROL" ] || echo ", note = 'damp'")"; quiet cy sync stick -m Cy
quiet dan pull stick; quiet dan resolve --ours --where "column_name = 'note'"; quiet dan commit -m Settled
for n in cy dan ana; do quiet $n sync; done
quiet ana review; quiet ana resolve --add; quiet ana resolve --theirs --where "column_name = 'note'"
on ana sql "SELECT column_name, base, ours, theirs FROM trail_conflicts"
want "conflict rows about the count" "$(ask ana "SELECT count(*) FROM trail_conflicts WHERE column_name = 'n'")" 0
want "the count" "$(ask ana "SELECT n FROM t")" 21
