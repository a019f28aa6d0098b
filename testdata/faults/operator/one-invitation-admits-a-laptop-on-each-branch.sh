#!/usr/bin/env bash
# Ana joins, and her work lands on the branch north. Somebody then finds her invitation, joins with it, and empties a table on main.
# Expected: the second join is refused, or its work waits. CONTROL=1: Ana's work lands on main.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 12)"
must on office branch north; must on office invite ana.invitation --name "ana <ana@example.org>"
must on office switch north; must on office merge main; must on office push origin north; must on office switch main
must as ana join ana.invitation ana; control || must on ana switch north
send ana "INSERT INTO counts VALUES (2, 5)"; must on office sync
as finder join ana.invitation finder || { echo "refused, which is right"; exit 0; }
must on finder sql "DELETE FROM counts"; WHO=ana on finder sync -m work
on office sync; on office members
on ana sql "INSERT INTO counts VALUES (3, 1)"; on ana sync -m work
want "the first row on main" "$(ask office "SELECT count(*) FROM counts WHERE id = 1")" 1
