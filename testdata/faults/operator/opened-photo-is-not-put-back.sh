#!/usr/bin/env bash
# Ben has Ana's row before she has sent its photo, and the host is backed up then. She sends it, Ben opens it, and her laptop is lost.
# The backup is restored, and Ben recovers the host, syncs and repairs. Expected: the office can open the photo, which is in Ben's cache.
# CONTROL=1: Ben also syncs once between opening the photo and the restore.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)"; cloned ana ben
photo weir.jpg 50000; must on ana sql "INSERT INTO visits VALUES (1, attach('weir.jpg'))"
for folder in $(cd host; echo files shipments); do touch host/$folder; done # the photo's upload fails
on ana sync -m weir; [ $? = 7 ] || exit 2
rm host/files host/shipments
must on ben sync; must cp -r host backup
must on ana sync; must on ben sql "SELECT writefile('seen.jpg', photo) FROM visits"; rm -rf ana
control && must on ben sync
rm -rf host; cp -r backup host
on ben sync; on ben remote recover; on ben sync; on ben verify --remote --repair; on ben files list visits
must on office sync; on office sql "SELECT writefile('opened.jpg', photo) FROM visits"
cmp -s weir.jpg opened.jpg || { echo "the host never gets back a photo that Ben has"; exit 1; }
