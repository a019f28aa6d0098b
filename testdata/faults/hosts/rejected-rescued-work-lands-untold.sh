#!/usr/bin/env bash
# Ben pushes a row to main. The manifest is lost, and the recovery has his work wait on a `.rescued` branch. The curator rejects it, with a reason. Ben then syncs.
# Right: the row stays out of main, and he is told why. Control: he had synced the row, so that the branch ends in `.synced.rescued`.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; curated; joins ben; must on ben sync; must on office sync
edit ben "INSERT INTO t VALUES (1, $BIG)"
if triggered; then must on ben push; else must on ben sync; fi
rm host/manifest; must on office remote recover; must on office sync
branch=$(waiting); [[ $branch == *.rescued ]] || broke "nothing was rescued"
must on office review --reject "$branch" -m "wrong river"
works ben sync; told=$(grep -c "wrong river" "$W/said")
look; want "rejected rows on main" "$(ask new "SELECT count(*) FROM t")" 0
((told > 0)) || wrong "Ben is not told"
