#!/usr/bin/env bash
# N9, P73. A cell names a photo that no host has, and Ben attaches the original to it again. He commits something else, tries to sync
# offline, and takes that commit back. Right: his next sync sends the photo, and no drop removes it. Control: he tries no sync offline.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE, note TEXT); INSERT INTO visits (id) VALUES (1)"; cloned ana ben; photo weir.jpg 50000
must on ana sql "UPDATE visits SET photo = attach('$W/weir.jpg')"; must on ana commit -m weir
rm -r ana/.tabletrail/files/held; on ana sync; [ $? = 7 ] || exit 2
must on ben sync; must on ben sql "UPDATE visits SET photo = attach('$W/weir.jpg')"
must on ben sql "UPDATE visits SET note = 'a slip'"; must on ben commit -m slip
control || { mv host away; on ben sync; mv away host; }
must on ben undo; must on ben restore
must on ben sync; must on ben gc; on ben files drop; must on ben sync
cloned fresh; on fresh sql "SELECT writefile('$W/out.jpg', photo) FROM visits"
cmp weir.jpg out.jpg || exit 1
