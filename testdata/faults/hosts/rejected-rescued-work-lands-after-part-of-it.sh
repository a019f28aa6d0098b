#!/usr/bin/env bash
# P62, P65; cleanup.md: "If he had pushed the commit to `main`, the rejection stands". Ben pushes two rows to main, one at a time, and Ana fetches the first.
# The manifest is lost, and the curator rejects the `.rescued` branch, which has both. Ana syncs, and then Ben.
# Right: the second row, at least, stays out of main, and Ben is told why. Control: Ben syncs before Ana.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; curated; joins ben; joins ana
save ana "INSERT INTO t VALUES (8, 0)"; save ben "INSERT INTO t VALUES (9, 0)"; must on ana sync; must on office sync
edit ben "INSERT INTO t VALUES (1, $BIG)"; must on ben push; must on ana sync
edit ben "INSERT INTO t VALUES (2, $BIG)"; must on ben push
rm host/manifest; must on office remote recover; must on office sync
branch=$(waiting); [[ $branch == *.rescued ]] || broke "nothing was rescued"
must on office review --reject "$branch" -m "wrong river"
triggered && works ana sync
works ben sync; told=$(grep -c "wrong river" "$W/said")
works ana sync
look; want "the second row on main" "$(ask new "SELECT count(*) FROM t WHERE id = 2")" 0
((told > 0)) || wrong "Ben is not told"
