#!/usr/bin/env bash
# R103, P49. The office deletes a row, so Ana's and Ben's additions wait. The curator takes theirs for both. Cy had Ben's from the stick, and has added to it.
# Right: his sync lands, and all three count. Control: he had Ana's, whose branch is reviewed first.
. "$(dirname "$0")/../lib.sh"
triggered && friend=ben || friend=ana
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 1)" ana ben cy
stick $friend cy
save office "DELETE FROM t"
edit ana "UPDATE t SET n = n + 4"; edit ben "UPDATE t SET n = n + 16"
step $friend sync stick; step cy sync stick; exits 3 on ana sync; exits 3 on ben sync
exits 3 on office review; finish office theirs; must on office sync -m reviewed
edit cy "UPDATE t SET n = n + 64"; step cy sync
want "the count" "$(ask cy "SELECT n FROM t")" 85
