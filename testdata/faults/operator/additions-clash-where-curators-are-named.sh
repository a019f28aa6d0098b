#!/usr/bin/env bash
# The office is the survey's curator. Caz adds 1 to a count and edits its row's note, which clashes with the office's. Ben gets that on their
# stick, adds 4 and edits the note again. Caz's row is held, the office adds 16, and Ben syncs. The office reviews all that waits.
# Expected: only the note is asked about, or `resolve --add` settles the count, and it is 21. CONTROL=1: no curators are named.
. "$(dirname "$0")/../lib.sh"
own_settings
mkdir host; must as office init office; must on office remote add origin "$W/host"
control || must on office rule curators office@example.org
send office "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO t VALUES (1, 0, '')"; cloned ben caz
for n in ben caz; do must on $n remote add stick "$W/stick"; done
send office "UPDATE t SET note = 'office'"
must on caz sql "UPDATE t SET n = n + 1, note = 'caz'"; must on caz sync stick -m one; must on ben sync stick
must on ben sql "UPDATE t SET n = n + 4, note = 'ben'"; must on ben commit -m four
quiet caz sync; [ $? = 3 ] || exit 2
must on office sync; send office "UPDATE t SET n = n + 16"
on ben sync

must on office sync; on office review
for _ in 1 2 3; do quiet office resolve --theirs --where "column_name = 'note'"; on office resolve --add; done
want "the conflict rows that remain" "$(ask office "SELECT column_name, base, ours, theirs FROM trail_conflicts")" ""
must on office sync -m review; want "the count" "$(ask office "SELECT n FROM t")" 21
