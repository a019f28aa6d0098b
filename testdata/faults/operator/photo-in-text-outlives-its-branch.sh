#!/usr/bin/env bash
# N1, P70, P73. Ben commits a photo on a side branch, and copies its cell to a TEXT column of main. He deletes that branch, and cleans up.
# Right: a step is refused, or the photo is sent. Control: he copies it to the FILE column.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE, note TEXT); INSERT INTO visits (id) VALUES (1)"; cloned ben; photo weir.jpg 50000
must on ben branch lab; must on ben switch lab
must on ben sql "UPDATE visits SET photo = attach('$W/weir.jpg')"; must on ben commit -m weir
cell=$(on ben sql --format csv "SELECT hex(photo) FROM visits" | tail -1 | tr -d '\r')
must on ben switch main
column=note; control && column=photo
on ben sql "UPDATE visits SET $column = CAST(x'$cell' AS TEXT)" || exit 0
must on ben branch -D lab; must on ben gc; must on ben gc; must on ben files drop
must on ben sync -m copied
cloned fresh; on fresh sql "SELECT writefile('$W/out.jpg', $column) FROM visits"
cmp weir.jpg out.jpg || exit 1
