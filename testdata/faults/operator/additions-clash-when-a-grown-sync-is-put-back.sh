#!/usr/bin/env bash
# P48, P49. Caz adds 1 to a count and edits its note, which Dev has edited too, and Ben gets that on their stick. She then adds 4 and edits the note again.
# The host is backed up, and both her commits are held. The backup is restored. Ben takes her first commit home, where it is held, and the office takes it.
# The office adds 16. Caz's laptop puts its hold back, and the office reviews that.
# Expected: the count is 21, with no conflict row about it. CONTROL=1: Ben gets both of her commits.
. "$(dirname "$0")/../lib.sh"
own_settings
review() {
  quiet office review
  for _ in 1 2 3; do quiet office resolve --theirs --where "column_name = 'note'"; done
}
curated_survey "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO t VALUES (1, 0, '')"; cloned ben caz dev
for n in ben caz; do must on $n remote add stick "$W/stick"; done
send dev "UPDATE t SET note = 'dev'"
must on caz sql "UPDATE t SET n = n + 1, note = 'one'"; must on caz sync stick -m one
must on caz sql "UPDATE t SET n = n + 4, note = 'four'"; must on caz commit -m four
control && must on caz sync stick
must on ben sync stick
cp -a host backup
quiet caz sync; [ $? = 3 ] || exit 2
rm -r host; cp -a backup host
quiet ben sync; [[ $? = [03] ]] || exit 2
review; must on office commit -m review
send office "UPDATE t SET n = n + 16"
must on caz remote recover; on caz sync
must on office sync
want "held rows that clash in the count" "$(ask office "SELECT count(*) FROM trail_held WHERE reason LIKE '%changed n too%'")" 0
review
want "the conflict rows" "$(ask office "SELECT column_name, base, ours, theirs FROM trail_conflicts")" ""
want "the count" "$(ask office "SELECT n FROM t")" 21
