#!/usr/bin/env bash
# P62, P65; cleanup.md: "If he had pushed the commit to `main`, the rejection stands". Ben pushes a row to main. He then starts east from there, and pushes that
# too. The manifest is lost, and the curator rejects what was rescued. Ben's sync puts east back before main. Right: the row stays out, and he is told.
# Control: there is no east. The log stays far too short to leave the manifest.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ben; curated; must on ben sync
edit ben "INSERT INTO t VALUES (1, $BIG)"; must on ben push
triggered && { must on ben switch -c east; edit ben "INSERT INTO t VALUES (2, 0)"; must on ben push; must on ben switch main; }
rm host/manifest; must on office remote recover; must on office sync
branch=$(waiting); [[ $branch == *.rescued ]] || broke "nothing was rescued"
must on office review --reject "$branch" -m "wrong river"
works ben sync; told=$(grep -c "wrong river" "$W/said")
look; want "the row on main" "$(ask new "SELECT count(*) FROM t WHERE id = 1")" 0
((told > 0)) || wrong "Ben is not told"
