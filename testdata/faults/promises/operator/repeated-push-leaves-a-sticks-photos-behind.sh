#!/usr/bin/env bash
# T45. Cat clones the crew's stick, and pushes home without it, which exits 7. She plugs it in and pushes again.
# Right: the home has Ben's photo, or the push fails again. CONTROL=1: she repeats with sync.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ben
mkdir usb; must on ben remote add stick "$W/usb"
photo weir.jpg; save ben "INSERT INTO visits VALUES (1, attach('weir.jpg'))" stick
must "$T" clone "$W/usb" cat; must on cat remote add home "$W/host"
mv usb camp; run on cat push home; mv camp usb
run on cat "$(pick push sync)" home; ((code == 0)) || right "she is told"
must on office sync
opens office 1 weir.jpg || wrong "the second push exited 0, and the home has the row without its photo"
