#!/usr/bin/env bash
# X54. The office copies the home, then deletes a branch there, and moves the home to the copy.
# Right: the move works, and the branch stays deleted. CONTROL=1: the branch stays.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE counts (id INTEGER PRIMARY KEY)"
must on office switch -c trial; save office "INSERT INTO counts VALUES (1)"; must on office switch main
cp -a host copy; ! triggered || must on office push origin --delete trial
must on office remote add new "$W/copy"
run on office remote home new; ((code == 0)) || wrong "the move is refused"
run on office log new/trial
want "the exit code of the branch's log" $code "$(pick 1 0)"
