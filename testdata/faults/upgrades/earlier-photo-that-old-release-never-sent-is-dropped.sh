#!/usr/bin/env bash
# Under 0.3.0 the host is restored from a backup that lacks Ben's photo, which he has since replaced. He adds the remote again and syncs,
# which sends no photo (H13). He upgrades, and as the changelog says, syncs before he frees space. It needs $UNFIXED.
# Expected: "photos that it never sent" come back with that sync, so a new laptop can open it. CONTROL=1: he never replaced the photo.
. "$(dirname "$0")/../lib.sh"
own_settings
P=${UNFIXED:?give a build of 62ddca3f}
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE, note TEXT); INSERT INTO visits (id) VALUES (1)"; cloned ben; cp -r host backup
photo weir.jpg 50000; send ben "UPDATE visits SET photo = attach('$W/weir.jpg')"
photo june.jpg 50000; control || send ben "UPDATE visits SET photo = attach('$W/june.jpg')"
may=$(on ben log | awk '/ work$/ { c = $1 } END { print c }')
for day in 1 2 3; do send ben "UPDATE visits SET note = $day"; done
rm -r host; cp -r backup host
must on ben remote remove origin; must on ben remote add origin "$W/host"; must on ben sync
P=
must on office sync; on ben sync; on ben files; on ben gc; on ben files drop; on ben sync
echo "copies on Ben's laptop: $(find ben/.tabletrail/files -name "$(sha256sum <weir.jpg | cut -c1-64)" | wc -l)"
cloned fresh; on fresh verify --remote; on fresh sql --at "$may" "SELECT writefile('$W/out.jpg', photo) FROM visits"
cmp weir.jpg out.jpg || exit 1
