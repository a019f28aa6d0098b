#!/usr/bin/env bash
# T13. A photo rots on the host, and the office's repair lacks it. Ana still has it in her cache, and syncs as docs/cleanup.md says.
# Right: the office opens the photo. CONTROL=1: nothing rots.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
photo weir.jpg; save ana "INSERT INTO visits VALUES (1, attach('weir.jpg'))"; must on office sync
triggered && rot host
exits "$(pick 1 0)" on office verify --remote --repair
must on ana sync
opens office 1 weir.jpg || wrong "her sync did not send it"
