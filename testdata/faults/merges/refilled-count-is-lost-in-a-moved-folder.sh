#!/usr/bin/env bash
# M2. Ana and Ben both empty a tally of 3, and Ben then adds 3. He moves his folder to another disk before he commits.
# Expected: a clash when he syncs. Never 0. Control: he adds 4.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 3)" ana ben
send ana "UPDATE traps SET n = 0"
enter ben "UPDATE traps SET n = 0; UPDATE traps SET n = n + $(pick 3 4)"
cp -a ben moved
on moved commit -m "Emptied, and three more"
has_to_wait moved "SELECT n FROM traps"
