#!/usr/bin/env bash
# P68, P70, P89; photos.md: "sync with the home, with that host, and with the home again". Ben saves a photo at home after the backup, and his laptop is then lost.
# The backup is restored, and a stick has a later copy of the home's files. The office makes just those three syncs, which bring Ben's row.
# Right: his photo comes along. Control: it syncs with the stick and with the home once more. CASE=receipt: a plain stick, which Ben had synced his photo to.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ben; rules
backup; head -c 50000 /dev/urandom >weir.jpg
edit ben "INSERT INTO visits VALUES (1, attach('weir.jpg'))"
if [ "${CASE:-}" = receipt ]; then must on ben remote add stick "$W/stick"; must on ben sync stick; must on ben sync; must on ben sync stick
else must on ben sync; must cp -r host stick; fi
rm -rf ben; put_back backup
must on office remote add stick "$W/stick"
mend office; does office sync stick; does office sync
triggered || { does office sync stick; does office sync; }

look; [ "$(ask new "SELECT id FROM visits")" = 1 ] || broke "Ben's row was not carried"
runs new verify --remote; runs new sql "SELECT writefile('got.jpg', photo) FROM visits"
cmp -s weir.jpg got.jpg; want "the photo opens" $? 0
