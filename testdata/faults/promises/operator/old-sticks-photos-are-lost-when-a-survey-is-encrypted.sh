#!/usr/bin/env bash
# T12. Ben saves a photo on the crew's plain stick, and his laptop is lost. The survey has moved to an encrypted home. Ana does as
# docs/hosts.md and the refusal say: she fetches from the stick in camp, syncs in town without it, does both again with the stick
# plugged in, and empties it. Right: the home has the photo.
# CONTROL=1: the stick is plugged in during her first sync.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)"; rules
mkdir usb
for n in ana ben; do joins $n; save $n "INSERT INTO visits (photo) VALUES (NULL)"; must on $n remote add stick "$W/usb"; must on $n sync stick; done
photo weir.jpg; save ben "INSERT INTO visits VALUES (1, attach('weir.jpg'))" stick
must on office sync
mkdir moved; must on office remote add new "$W/moved" --encrypt; must on office sync new; must on office remote home new
save office "INSERT INTO visits VALUES (2, NULL)"
must on ana remote set origin "$W/moved"; must on ana sync
run on ana sync stick
run on ana fetch stick
triggered && { mv usb camp; mkdir usb; }
run on ana sync
triggered && { rmdir usb; mv camp usb; }
run on ana sync stick
run on ana fetch stick
run on ana sync
rm -rf usb; mkdir usb
must on office sync
given "Ben's row" "$(ask office 'SELECT count(*) FROM visits WHERE id = 1')" 1
opens office 1 weir.jpg && right "the photo went home"
wrong "the row went home, and its photo was emptied away with the stick"
