#!/usr/bin/env bash
# T43. A rotten photo is copied back from a backup after a failed repair, and the repair is run again.
# Right: it is no longer listed as lost. CONTROL=1: the first check has no --repair.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
photo weir.jpg; save ana "INSERT INTO visits VALUES (1, attach('weir.jpg'))"; must on ana files drop; must on office sync
cp -r host backup; rot host
exits 1 on office verify --remote $(pick --repair '')
cp -rf backup/files host
must on office verify --remote --repair; must on ana sync
must on ana files list; given "the listed photos" "$(grep -c weir.jpg <<<"$said")" 1
want "the lost photos" "$(grep -cw lost <<<"$said")" 0
