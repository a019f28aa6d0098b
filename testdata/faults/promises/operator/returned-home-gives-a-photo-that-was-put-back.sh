#!/usr/bin/env bash
# T43. A rotten photo is copied back from a backup after a failed repair. The home goes down, is replaced by force, and returns.
# Right: syncs with both bring the photo over. CONTROL=1: the check has no --repair.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
photo weir.jpg; save ana "INSERT INTO visits VALUES (1, attach('weir.jpg'))"; must on ana files drop; must on office sync
cp -r host backup; rot host
exits 1 on office verify --remote $(pick --repair '')
cp -rf backup/files host
must on office sync; mv host down; mkdir moved
must on office remote add new "$W/moved"; must on office sync new; run on office remote home new --force
mv down host
run on office sync origin; must on office sync new
must "$T" clone "$W/moved" fresh
opens fresh 1 weir.jpg || wrong "the new home lacks the photo"
