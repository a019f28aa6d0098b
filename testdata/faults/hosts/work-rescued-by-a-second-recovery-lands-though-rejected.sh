#!/usr/bin/env bash
# P62, P65. Ben pushes a small commit to main. His push of a large one is killed during its swap, which goes through. The manifest is lost, and the large commit
# can be rescued only once his sync of north has put the small one back. The curator recovers the host again, and rejects it. Ben then syncs main.
# Right: the row stays out of main, and he is told. Control: he fetches first.
. "$(dirname "$0")/lib.sh"
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ben; [ -n "$url" ] && [ -n "$via" ] || broke "no address"
curated; must on ben sync
must on ben switch -c north; must on ben sync; must on ben switch main
edit ben "INSERT INTO t VALUES (5, 0)"; must on ben push
edit ben "INSERT INTO t VALUES (1, $BIG)"
before=$(http "$url/surveys/rivers/manifest" | cksum)
swapped() { [ "$(http "$url/surveys/rivers/manifest" | cksum)" != "$before" ]; }
rule link hold 'PUT .*/manifest'; begin ben push; caught link; stop $pid; lift link; within 10 swapped || broke "no swap"
must http -f -X DELETE "$url/surveys/rivers/manifest"; must on office remote recover; must on office sync
must on ben switch north; must on ben sync; must on ben switch main
must on office sync; must on office remote recover; must on office sync
branch=$(waiting); [[ $branch == *.rescued ]] || broke "nothing was rescued"
must on office review --reject "$branch" -m "wrong river"
triggered || must on ben fetch
works ben sync; told=$(grep -c "wrong river" "$W/said")
look $S3 --endpoint "$via"; want "the rejected row on main" "$(ask new "SELECT count(*) FROM t WHERE id = 1")" 0
((told > 0)) || wrong "Ben is not told"
