#!/usr/bin/env bash
# A count of 50 may not pass 100. Ana adds 30 and Ben 40. The curator takes 5 off with SQL, which is not enough, and takes ours.
# If that is refused, she takes her edit back, as the refusal says, and makes it after the answer. Right: the count is 75.
# Control: she subtracts only after the answer.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, note TEXT, n COUNTER CHECK (n <= 100)); INSERT INTO traps VALUES ('T1', NULL, 50)" ana ben
save office "UPDATE traps SET note = 'dry'"
clash ana "UPDATE traps SET n = n + 30, note = 'wet'"
clash ben "UPDATE traps SET n = n + 40, note = 'torn'"
exits 3 on office review
step office resolve --ours --where "kind = 'cell'"
if triggered; then
  must on office sql "UPDATE traps SET n = n - 5"
  cleanly_refused 'take the edit back' office resolve --ours || { want "the count" "$(ask office "SELECT n FROM traps")" 75; exit; }
  must on office sql "UPDATE traps SET n = n + 5"
fi
finish office ours
must on office sql "UPDATE traps SET n = n - 5"
want "the count" "$(ask office "SELECT n FROM traps")" 75
