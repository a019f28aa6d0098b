#!/usr/bin/env bash
# H71, P62. Ben pushes row 1 to main and row 2 to north. Ana fetches the first, and Cy merges the second. Ben adds row 3 on north, merges that, and pushes main.
# The manifest is lost, and the curator rejects the `.rescued` branch, which has all three. Ana and Cy sync, and then Ben.
# Right: row 3, at least, stays out of main. Control: Cy doesn't sync.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; curated; joins ben; joins ana; joins cy
save ana "INSERT INTO t VALUES (7, 0)"; save cy "INSERT INTO t VALUES (8, 0)"; save ben "INSERT INTO t VALUES (9, 0)"
for n in ana cy office; do must on $n sync; done
must on ben branch north; must on ben switch north; edit ben "INSERT INTO t VALUES (2, $BIG)"; must on ben push origin north
must on cy fetch; must on cy merge origin/north
edit ben "INSERT INTO t VALUES (3, $BIG)"; must on ben switch main
edit ben "INSERT INTO t VALUES (1, $BIG)"; must on ben push; must on ana sync
must on ben merge north; must on ben push
rm host/manifest; must on office remote recover; must on office sync
branch=$(waiting); [[ $branch == *.rescued ]] || broke "nothing was rescued"
must on office review --reject $branch -m "wrong river"
works ana sync
triggered && works cy sync
works ben sync
look; want "row 3 on main" "$(ask new "SELECT count(*) FROM t WHERE id = 3")" 0
