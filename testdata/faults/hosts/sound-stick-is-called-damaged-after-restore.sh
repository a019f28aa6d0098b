#!/usr/bin/env bash
# Ana tells the stick of Tuesday's work. Monday's backup of the home is restored, and Ben, who notices nothing, saves two syncs there and then syncs with
# the stick. All is then put back. Expected: `verify --remote stick` says ok, since no file is damaged and no commit is lost. CONTROL=1: nothing is restored.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana ben
for n in ana ben; do must on $n remote add stick "$W/stick"; must on $n sync stick; done
backup; save ana "INSERT INTO t VALUES (1, 'Tuesday')"; must on ana sync stick
triggered && put_back backup
save ben "INSERT INTO t VALUES (2, 'Wednesday')"; save ben "INSERT INTO t VALUES (3, 'Wednesday')"; does ben sync stick
mend ana; does ana sync stick; look "$W/stick"; [ "$(ask new "SELECT count(*) FROM t")" = 3 ] || broke "the stick lacks rows"
runs ana verify --remote stick --repair; runs ana remote recover stick; runs ana verify --remote stick
want "the exit code of the check" $code 0
