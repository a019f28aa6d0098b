#!/usr/bin/env bash
# The office tries to move the home from one folder to a drive, and the move is refused. The drive is later mounted at the home's path, and Ana syncs.
# Expected: she is not told that it is the home. CONTROL=1: no move is tried.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana ben
must on office remote add drive "$W/drive"; must on office sync drive
must on ben remote add drive "$W/drive"; must on ben switch -c north; edit ben "INSERT INTO t VALUES (1, 'ben')"; must on ben push drive north
must on office switch -c north; save office "INSERT INTO t VALUES (2, 'office')"; must on office switch main
if triggered; then refuses 'not taken|fast-forward' office remote home drive || broke "the home moved"; fi
mv host real; mv drive host
edit ana "INSERT INTO t VALUES (3, 'ana')"; runs ana sync --json
grep -q '"home":true' "$W/said" && wrong "a carrier is called the home"
exit 0
