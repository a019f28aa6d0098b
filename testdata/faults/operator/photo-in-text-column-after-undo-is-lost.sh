#!/usr/bin/env bash
# N1, P70. Ana commits a photo, takes that back, and moves its cell to a TEXT column. Right: that is refused, or the photo is sent.
# Control: she hadn't committed it, and it is refused.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE, note TEXT); INSERT INTO visits (id) VALUES (1)"; cloned ana; photo weir.jpg 50000
must on ana sql "UPDATE visits SET photo = attach('$W/weir.jpg')"
control || { must on ana commit -m weir; must on ana undo; }
heard=$(on ana sql "UPDATE visits SET note = photo, photo = NULL" 2>&1) || { grep 'is a FILE' <<<"$heard" && exit 0; exit 2; }
must on ana sync -m weir
cloned fresh; on fresh sql "SELECT writefile('$W/out.jpg', note) FROM visits"
cmp weir.jpg out.jpg || exit 1
