#!/usr/bin/env bash
# P73. The home's folder is emptied. The office, which has the only other copy of a photo in its cache, names the home again and empties that cache.
# It then recovers the host. Right: the photo is put back. Control: she leaves the cache alone.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE); INSERT INTO visits (id) VALUES (1)"
photo weir.jpg 50000; send office "UPDATE visits SET photo = attach('$W/weir.jpg')"
rm -rf host; mkdir host
on office remote home origin; control || on office files drop
on office remote recover; on office sync
cloned fresh; on fresh sql "SELECT writefile('$W/out.jpg', photo) FROM visits"
cmp weir.jpg out.jpg || exit 1
