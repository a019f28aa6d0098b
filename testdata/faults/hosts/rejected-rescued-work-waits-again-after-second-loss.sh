#!/usr/bin/env bash
# Ben pushes a row to north. The manifest is lost, and the curator rejects the `.rescued` branch that the recovery gives. The manifest is then lost again, and she
# recovers the host and syncs. Right: nothing waits. Control: there is no second loss.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ben
must on ben switch -c north; edit ben "INSERT INTO t VALUES (1, $BIG)"; must on ben push
rm host/manifest; must on office remote recover; must on office sync
branch=$(waiting); [[ $branch == *.rescued ]] || broke "nothing was rescued"
must on office review --reject "$branch" -m "wrong river"
if triggered; then rm host/manifest; must on office remote recover; fi
works office sync
want "what waits" "$(waiting)" ""
