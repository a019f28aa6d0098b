#!/usr/bin/env bash
# R94, P57. The office's 20 is shared. Ben writes 30, reverts the 20, and answers that clash with 20. Ana has meanwhile kept her 40 against the 20.
# Right: the two decisions differ, so Ben's waits. Control: he answers with his 30.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 10)" ana ben
edit office "UPDATE t SET a = 20"; twenty=$(tip office); must on office sync
must on ben sync; edit ben "UPDATE t SET a = 30"
exits 3 on ben revert "$twenty"
triggered && answer=20 || answer=30
must on ben sql "UPDATE trail_conflicts SET value = $answer"; must on ben commit -m decided
edit ana "UPDATE t SET a = 40"; exits 3 on ana pull; must on ana resolve --ours; must on ana sync -m decided
does ben sync
step office sync; step office review
want "the conflict" "$(ask office "SELECT ours, theirs FROM trail_conflicts")" "40,$answer"
