#!/usr/bin/env bash
# The branch "trial" was synced with a drive, and is later deleted at home. The office moves the home to that drive.
# Expected: the move is refused, or the branch stays deleted. CONTROL=1: the drive never had it.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"
must on office remote add drive "$W/drive"; must on office sync drive
must on office switch -c trial; save office "INSERT INTO t VALUES (1, 'trial')"; triggered && must on office sync drive
must on office switch main; must on office push --delete origin trial; must on office sync; must on office sync drive
refuses trial office remote home drive && exit 0
look "$W/drive"; quiet new sql --at origin/trial "SELECT 1" && wrong "the deleted branch is back"
exit 0
