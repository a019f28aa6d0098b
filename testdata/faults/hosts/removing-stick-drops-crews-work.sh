#!/usr/bin/env bash
# Ben's work waits on the stick, since one row clashes with Ana's. She syncs with the stick last of all, and `status` lists both syncs to take home.
# She removes that remote, as the trip is over, and syncs in town. Expected: the removal is refused, or Ben's new row arrives. CONTROL=1: she keeps the remote.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'base')" ana ben
for n in ana ben; do must on $n remote add stick "$W/stick"; must on $n sync stick; done
save ana "UPDATE t SET v = 'ana'" stick; clash ben "UPDATE t SET v = 'ben'; INSERT INTO t VALUES (2, 'week')" stick
must on ana sync stick; runs ana status
if triggered && refuses 'home|carr|sync' ana remote remove stick; then exit 0; fi
does ana sync; runs ana status
look; want "Ben's new row, on main or waiting" "$(anywhere "SELECT v FROM t WHERE id = 2")" week
