#!/usr/bin/env bash
# P62, P65; cleanup.md: "If he had pushed the commit to `main`, the rejection stands". Ben pushes a row to main. He then starts north from there, and pushes that
# to the stick. The manifest is lost, and the curator rejects the `.rescued` branch. Right: after Ben's sync the row stays out, and he is told. Control: there is no north.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; curated; joins ben
save ben "INSERT INTO t VALUES (9, 0)"; must on office sync
edit ben "INSERT INTO t VALUES (1, $BIG)"; must on ben push
must on ben remote add stick "$W/stick"
if triggered; then must on ben switch -c north; edit ben "INSERT INTO t VALUES (5, 0)"; must on ben push stick; must on ben switch main; fi
rm host/manifest; must on office remote recover; must on office sync
branch=$(waiting); [[ $branch == *.rescued ]] || broke "nothing was rescued"
must on office review --reject "$branch" -m "wrong river"
works ben sync; told=$(grep -c "wrong river" "$W/said")
look; want "the rejected row on main" "$(ask new "SELECT count(*) FROM t WHERE id = 1")" 0
((told > 0)) || wrong "Ben is not told"
