#!/usr/bin/env bash
# P4, P38; cleanup.md: "a later merge of `north` brings his rows". Ben pushes a row to north, at home and on the stick. The manifest is lost, and the curator
# rejects the `.rescued` branch, since the work belongs on north. Ana merges north from the stick, which is a fast-forward, and syncs. Ben then puts north back.
# Right: the row is on main, at the latest once the office has merged north. Control: Ben puts north back before her sync.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; curated; joins ben; joins ana
save ana "INSERT INTO t VALUES (1, '')"; save ben "INSERT INTO t VALUES (2, '')"; must on ana sync; must on office sync
for n in ana ben; do must on $n remote add stick "$W/stick"; done
must on ben switch -c north; edit ben "INSERT INTO t VALUES (3, $BIG)"; must on ben push; must on ben push stick
rm host/manifest; must on office remote recover; must on office sync
branch=$(waiting); [[ $branch == *.rescued ]] || broke "nothing was rescued"
must on office review --reject "$branch" -m "this is for north"
triggered || works ben sync
must on ana fetch stick; must on ana merge stick/north; works ana sync
works ben sync; works office sync; works office merge origin/north; works office sync
look; want "the rows on main" "$(ask new "SELECT id FROM t")" "1 2 3"
