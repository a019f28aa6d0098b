#!/usr/bin/env bash
# T42. A photo rots on the host, and the office's files fetch names it as damaged. The office attaches the original, syncs, and
# empties its cache. Right: a new clone opens the photo, or the sync is not called saved. CONTROL=1: verify --remote names it instead.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
photo weir.jpg; save ana "INSERT INTO visits VALUES (1, attach('weir.jpg'))"; must on office sync
rot host
exits 1 on office $(pick "files fetch" "verify --remote")
edit office "INSERT INTO visits VALUES (2, attach('weir.jpg'))"
run on office sync; ((code == 0)) || right "it is not called saved"
must on office gc; must on office files drop
must "$T" clone "$W/host" fresh
opens fresh 2 weir.jpg || wrong "the original was called saved, and not sent"
