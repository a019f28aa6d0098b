#!/usr/bin/env bash
# Two additions take a count past its CHECK. In the review the curator takes 5 off it with SQL, which is not enough, and then takes ours.
# Right: her 5 count, which gives 75 and mends the CHECK. Today the count is 80, and nothing names the row. Control: she subtracts afterwards.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER CHECK (n <= 100)); INSERT INTO traps VALUES ('T1', 50)" ana
save office "UPDATE traps SET n = n + 30"
clash ana "UPDATE traps SET n = n + 40"
exits 3 on office review
if triggered; then cleanly_refused CHECK office sql "UPDATE traps SET n = n - 5" && right "the edit is refused"; fi
does office resolve --ours
grep -q T1 <<<"$said" && right "it names the row"
triggered || must on office sql "UPDATE traps SET n = n - 5"
want "the count" "$(ask office "SELECT n FROM traps")" 75
