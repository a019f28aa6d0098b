#!/usr/bin/env bash
# T13. A photo rots on the host, and the office's plain verify --remote names it. The office attaches the original to its own cell,
# which changes no row, syncs, and empties its cache. Right: a new clone opens the photo. CONTROL=1: nothing rots.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
photo weir.jpg; save ana "INSERT INTO visits VALUES (1, attach('weir.jpg'))"; must on office sync
triggered && rot host
exits "$(pick 1 0)" on office verify --remote
must on office sql "UPDATE visits SET photo = attach('weir.jpg')"
must on office sync; must on office gc; must on office files drop
must "$T" clone "$W/host" fresh
opens fresh 1 weir.jpg || wrong "the original was not sent"
run on office verify --remote; want "the check's exit code" $code 0
