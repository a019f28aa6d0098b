#!/usr/bin/env bash
# Ben pushes a trial branch to the crew's stick. The stick's manifest is overwritten, and Ana recovers it. She is told that such work waits until a curator
# names it. She then syncs in town. Expected: main at home doesn't have the trial. CONTROL=1: the manifest is left alone.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, v TEXT); INSERT INTO t VALUES (1, 10, '')" ana ben
rules
for n in ana ben; do must on $n sync; must on $n remote add stick "$W/stick"; must on $n sync stick; done
must on ben switch -c trial; edit ben "UPDATE t SET n = n + 3, v = $BIG"; must on ben push stick trial
triggered && echo hello >stick/manifest
does ana remote recover stick; does ana sync stick; does ana sync
look; want "the count on main" "$(ask new "SELECT n FROM t")" 10
