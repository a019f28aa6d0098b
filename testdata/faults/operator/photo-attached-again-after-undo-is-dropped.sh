#!/usr/bin/env bash
# N27, P72, P73. A cell names a photo that no host has. Ben has the original, and first commits it to the wrong row. He takes that back,
# and attaches it to its own cell. Right: his next sync sends the photo, and no drop removes it. Control: he makes no slip.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE, note TEXT); INSERT INTO visits (id) VALUES (1), (2)"; cloned ana ben; photo weir.jpg 50000
must on ana sql "UPDATE visits SET photo = attach('$W/weir.jpg') WHERE id = 1"; must on ana commit -m weir
rm -r ana/.tabletrail/files/held; on ana sync; [ $? = 7 ] || exit 2
must on ben sync
if ! control; then
  must on ben sql "UPDATE visits SET photo = attach('$W/weir.jpg') WHERE id = 2"; must on ben commit -m slip; must on ben undo; must on ben restore
fi
must on ben sql "UPDATE visits SET photo = attach('$W/weir.jpg') WHERE id = 1"
on ben sync; must on ben gc; on ben files drop; on ben sync
echo "copies on Ben's laptop: $(find ben/.tabletrail/files -type f -size +40k | wc -l)"
cloned fresh; on fresh sql "SELECT writefile('$W/out.jpg', photo) FROM visits WHERE id = 1"
cmp weir.jpg out.jpg || exit 1
