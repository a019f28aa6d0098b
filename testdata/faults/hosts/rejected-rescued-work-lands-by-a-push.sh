#!/usr/bin/env bash
# P62, P65; cleanup.md: "If he had pushed the commit to `main`, the rejection stands". Ben's push to main is killed during its swap, which goes through.
# The manifest is lost, and the curator rejects the `.rescued` branch. Ben pushes again, after a pull if he is refused, and syncs.
# Right: the row stays out of main. Control: he only syncs.
# CASE=stick: in place of the push, he starts north from his commit, and syncs that with a stick.
. "$(dirname "$0")/lib.sh"
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ben; [ -n "$url" ] && [ -n "$via" ] || broke "no address"
curated; must on ben sync
edit ben "INSERT INTO t VALUES (1, $BIG)"
before=$(http "$url/surveys/rivers/manifest" | cksum)
swapped() { [ "$(http "$url/surveys/rivers/manifest" | cksum)" != "$before" ]; }
rule link hold 'PUT .*/manifest'; begin ben push; caught link; stop $pid; lift link; within 10 swapped || broke "no swap"
must http -f -X DELETE "$url/surveys/rivers/manifest"; must on office remote recover; must on office sync
branch=$(waiting); [[ $branch == *.rescued ]] || broke "nothing was rescued"
must on office review --reject "$branch" -m "wrong river"
triggered && case ${CASE:-} in
  stick) must on ben remote add stick "$W/stick"; must on ben switch -c north; works ben sync stick; must on ben switch main ;;
  *) runs ben push; ((code == 0)) || { runs ben pull; runs ben push; } ;;
esac
works ben sync
look $S3 --endpoint "$via"; want "the rejected row on main" "$(ask new "SELECT count(*) FROM t")" 0
