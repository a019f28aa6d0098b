#!/usr/bin/env bash
# A past time lacks the work that landed after it, also on a branch that was made later. A refusal is right too. CONTROL=1 stays on main.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (id INTEGER PRIMARY KEY); INSERT INTO counts VALUES (1)" ana
must on ana sql "INSERT INTO counts VALUES (2)"; must on ana commit -m "in the field"
then=$(moment)
must on ana sync
send office "INSERT INTO counts VALUES (3)"
control || must on office switch -c analysis
send office "INSERT INTO counts VALUES (4)"
run on office sql --at "$then" "SELECT id FROM counts"
! control && refused 'branch|begins' && exit 0
want "the rows at that time" "$(on office sql --format csv --at "$then" "SELECT id FROM counts" | tail -n +2 | paste -sd' ')" 1
