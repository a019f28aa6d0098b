#!/usr/bin/env bash
# O3, P88. One bit of an unsent photo turns. Right, by "any single bad bit": `verify --repair` mends it. Control: no bit turns.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE, note TEXT); INSERT INTO visits (id) VALUES (1)"; cloned ana; photo weir.jpg 50000
must on ana sql "UPDATE visits SET photo = attach('$W/weir.jpg')"; must on ana commit -m weir
held=$(find ana/.tabletrail/files/held -type f); [ -f "$held" ] || exit 2
control || { chmod u+w "$held"; flip "$held" 100; }
on ana verify --repair; on ana sql "SELECT writefile('$W/out.jpg', photo) FROM visits"
cmp weir.jpg out.jpg || exit 1
