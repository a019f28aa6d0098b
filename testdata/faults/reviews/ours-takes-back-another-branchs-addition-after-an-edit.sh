#!/usr/bin/env bash
# A count of 50 may not pass 100. Ana adds 30 and Ben 40, and both wait over a note. Once that is settled, the one conflict row is Ben's,
# and its ours is 80. The curator takes 5 off with SQL, which is not enough, and takes ours. Right: Ana's 30 count,
# so it is 80 or 75. Today it is 50, and Ana's addition is gone. Control: no edit by hand.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, note TEXT, n COUNTER CHECK (n <= 100)); INSERT INTO traps VALUES ('T1', NULL, 50)" ana ben
save office "UPDATE traps SET note = 'dry'"
clash ana "UPDATE traps SET n = n + 30, note = 'wet'"
clash ben "UPDATE traps SET n = n + 40, note = 'torn'"
exits 3 on office review
step office resolve --ours --where "kind = 'cell'"
given "the conflict row" "$(ask office "SELECT kind, ours, source LIKE '%ben%' FROM trail_conflicts")" check,80,1
if triggered; then cleanly_refused CHECK office sql "UPDATE traps SET n = n - 5" && right "the edit is refused"; fi
finish office ours
must on office sync -m review
does ana sync
n=$(ask ana "SELECT n FROM traps")
[[ $n == 75 || $n == 80 ]] || wrong "the count is $n, without Ana's 30"
right "the count is $n"
