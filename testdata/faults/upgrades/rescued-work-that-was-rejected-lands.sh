#!/usr/bin/env bash
# Under 0.4.0 ($OLD4) Ben pushes row 1 to main and row 2 to north. Ana fetches the first, and Cy merges the second. Ben adds row 3, and pushes it all to main.
# The manifest is lost, and the curator rejects the `.rescued` branch, which has all three. Everybody upgrades, and syncs or pushes.
# Right: none of the rows is on main, the list says why they wait, and she can still accept them. Control: only Ben comes back.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T T=${OLD4:?give a build of 7b87ae2c}
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules; joins ben; joins ana; joins cy
save ana "INSERT INTO t VALUES (7, 0)"; save cy "INSERT INTO t VALUES (8, 0)"; save ben "INSERT INTO t VALUES (9, 0)"
for n in ana cy office; do must on $n sync; done
must on ben switch -c north; edit ben "INSERT INTO t VALUES (2, $BIG)"; must on ben push origin north
must on cy fetch; must on cy merge origin/north
edit ben "INSERT INTO t VALUES (3, $BIG)"; must on ben switch main
edit ben "INSERT INTO t VALUES (1, $BIG)"; must on ben push; must on ana sync
must on ben merge north; must on ben push
rm host/manifest; must on office remote recover; must on office sync
branch=$(waiting); [[ $branch == *.rescued ]] || broke "nothing was rescued"
must on office review --reject $branch -m "wrong river"
T=$new; must on office sync
triggered && { does ana sync; runs cy push; does cy sync; }
does ben sync; does office sync
want "rejected rows on main" "$(ask office "SELECT count(*) FROM t WHERE id < 4")" 0
runs office review --list; grep -q "has rejected" "$W/said" || wrong "the list doesn't say why"
does office review --accept $(waiting); does office sync
want "the rows once she has accepted them" "$(ask office "SELECT id FROM t WHERE id < 4")" "1 2 3"
