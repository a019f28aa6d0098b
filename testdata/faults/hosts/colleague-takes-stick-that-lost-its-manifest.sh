#!/usr/bin/env bash
# H69, P2, P89. Ben saves one row at home, and then that and a second on a stick. His laptop is lost, and the stick loses its manifest.
# Ana has his first row, and has never seen the stick. She syncs with it, and cleans it up.
# Right: she is refused, or a recovery still finds Ben's second row. Control: she leaves the stick alone.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana ben
for n in office ana ben; do must on $n remote add stick "$W/stick"; done
must on office sync stick
save ben "INSERT INTO t VALUES (1, $BIG)"; must on ana sync
save ben "INSERT INTO t VALUES (2, $BIG)" stick
rm -rf ben stick/manifest
if triggered; then refuses 'no manifest' ana sync stick || runs ana gc --remote stick --grace 0s; fi
runs office remote recover stick
runs office sync stick; does office sync
look; want "Ben's rows at home" "$(anywhere "SELECT id FROM t")" "1 2"
