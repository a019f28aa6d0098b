#!/usr/bin/env bash
# M52. Ben's row is held, since his note clashes with Ana's. A stick has merged his work with Cy's addition, which she made without it.
# Ana pulls the stick. Right: nothing clashes, and after the review all three additions count. Control: Cy's addition is not on the stick.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO t VALUES (1, 0, '')" ana ben cy
for n in ana ben cy; do quiet $n remote add stick "$PWD/stick"; done
work ana "UPDATE t SET n = n + 1, note = 'dry'"
quiet ben sql "UPDATE t SET n = n + 4, note = 'wet'"; quiet ben sync stick -m Ben || exit 2
quiet ben sync; [ $? = 3 ] || exit 2
quiet cy sql "UPDATE t SET n = n + 16"; quiet cy commit -m Cy || exit 2
if [ -z "$CONTROL" ]; then quiet cy sync stick || exit 2; fi
quiet ana sync
on ana pull stick
want "the exit code of the pull" $? 0
quiet ana sync; quiet cy sync; quiet ana sync
quiet ana review; quiet ana resolve --ours --where "column_name = 'note'"; quiet ana commit -m Settled
want "the count" "$(ask ana "SELECT n FROM t")" 21
