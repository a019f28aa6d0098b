#!/usr/bin/env bash
# T12 and T15. Ana fetches from the crew's stick, leaves it in camp, and syncs in town. Right: Ben's photo goes home with his row.
# CONTROL=1: she syncs with the stick.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana ben
mkdir usb; for n in ana ben; do must on $n remote add stick "$W/usb"; must on $n sync stick; done
photo weir.jpg; save ben "INSERT INTO visits VALUES (1, attach('weir.jpg'))" stick
must on ana "$(pick fetch sync)" stick; mv usb camp
must on ana sync; must on office sync
opens office 1 weir.jpg || wrong "the row went home without its photo"
