#!/usr/bin/env bash
# The home's folder is emptied, and Ana's cache has the only other copy of her photo. Her sync finds no host. Her cache is full, and she opens one of Ben's photos from the stick.
# The office then recovers the host. Right: her photo is put back. CASE=gc: she makes the cache smaller, and runs gc. Control: she does neither.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)"
cloned ana ben
must on ana config files.cache 2
photo marsh.jpg 1500000; photo weir.jpg 1200000
send ana "INSERT INTO visits VALUES (1, attach('weir.jpg'))"
for n in ana ben; do must on $n remote add stick "$W/stick"; done
must on ben sql "INSERT INTO visits VALUES (2, attach('marsh.jpg'))"; must on ben sync stick -m marsh; must on ben sync origin; must on ben sync stick
rm -rf host; mkdir host
on ana sync origin && exit 2
if control; then :
elif [ "${CASE:-}" = gc ]; then on ana config files.cache 1; on ana gc
else on ana sync stick; on ana sql "SELECT writefile('seen.jpg', photo) FROM visits WHERE id = 2"; fi
on office remote recover origin; on ana sync origin
quiet office sync; on office sql "SELECT writefile('got.jpg', photo) FROM visits WHERE id = 1"
cmp -s weir.jpg got.jpg; want "the office opens the photo" $? 0
