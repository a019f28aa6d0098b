#!/usr/bin/env bash
# T15. Ben saves a photo on the crew's stick. Ana runs pull stick and then push, with the stick still plugged in.
# Right: the home has the photo, or the push exits 7 or speaks of the files.
# CONTROL=1: she runs sync in place of push.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana ben
mkdir usb; for n in ana ben; do must on $n remote add stick "$W/usb"; must on $n sync stick; done
photo weir.jpg; save ben "INSERT INTO visits VALUES (1, attach('weir.jpg'))" stick
must on ana pull stick
run on ana "$(pick push sync)"; told=$said; ended=$code
must on office sync
opens office 1 weir.jpg && right "the photo went home"
{ ((ended != 0)) || grep -q file <<<"$told"; } && right "she was told"
wrong "the push said saved and exited 0, and the home has the row without its photo"
