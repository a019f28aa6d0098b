#!/usr/bin/env bash
# N1, P70. Ben commits a photo, moves its cell to a TEXT column, and takes the commit back. Right: a step is refused, or the photo is sent.
# Control: he takes nothing back.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE, note TEXT); INSERT INTO visits (id) VALUES (1)"; cloned ben; photo weir.jpg 50000
must on ben sql "UPDATE visits SET photo = attach('$W/weir.jpg')"; must on ben commit -m weir
on ben sql "UPDATE visits SET note = photo, photo = NULL" || exit 0
control || on ben undo || exit 0
on ben sync -m moved || exit 0
cloned fresh; on fresh sql "SELECT writefile('$W/out.jpg', note) FROM visits"
cmp weir.jpg out.jpg || exit 1
