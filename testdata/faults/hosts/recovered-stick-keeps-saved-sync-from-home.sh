#!/usr/bin/env bash
# Ben syncs main with the crew's stick, and his laptop is lost. The stick's manifest is overwritten. Ana recovers it, which rescues his commit, and syncs with
# it and then in town. Expected: his row is at home, on main or waiting for review, or her laptop says that it still waits on the stick.
# CONTROL=1: the manifest is left alone.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, $BIG)" ana ben
for n in ana ben; do must on $n remote add stick "$W/stick"; must on $n sync stick; done
save ben "INSERT INTO t VALUES (2, $BIG)" stick; rm -rf ben
triggered && echo hello >stick/manifest
does ana remote recover stick; does ana sync stick; does ana sync
look; [ "$(anywhere "SELECT id FROM t WHERE id = 2")" = 2 ] && exit 0
for command in status "review --list" "remote remove stick"; do runs ana $command; grep -qE 'rescued|take home|on stick' "$W/said" && exit 0; done
wrong "Ben's saved row never reaches the home, and nothing says that it waits on the stick"
