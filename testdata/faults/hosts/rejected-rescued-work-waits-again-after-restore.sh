#!/usr/bin/env bash
# Ben pushes a row to north. The manifest is lost, and the recovery has his work wait on a `.rescued` branch. A backup is made, and the curator then rejects the work.
# The backup is restored, and she recovers the host and syncs. Right: her rejection is put back, so nothing waits. Control: the backup is from after the rejection.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ben
must on ben switch -c north; edit ben "INSERT INTO t VALUES (1, $BIG)"; must on ben push
rm host/manifest; must on office remote recover; must on office sync
branch=$(waiting); [[ $branch == *.rescued ]] || broke "nothing was rescued"
triggered && backup
must on office review --reject "$branch" -m "wrong river"
triggered || backup
restore; mend office
want "what waits" "$(waiting)" ""
