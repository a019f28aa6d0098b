#!/usr/bin/env bash
# O3, P72. Ana's cell has landed, but she has yet to send its photo. Ben empties the cell, and later writes it again. Right: his sync
# exits 0, since the photo is not his to send. Control: he doesn't empty it, and copies it to another row.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE); INSERT INTO visits (id) VALUES (1), (2)"; cloned ana; cloned ben; photo weir.jpg 50000
must on ana sql "UPDATE visits SET photo = attach('$W/weir.jpg') WHERE id = 1"; must on ana commit -m weir
rm -r ana/.tabletrail/files/held; on ana sync; [ $? = 7 ] || exit 2
must on ben sync
cell=$(on ben sql --format csv "SELECT hex(photo) FROM visits WHERE id = 1" | tail -1 | tr -d '\r')
control || send ben "UPDATE visits SET photo = NULL"
must on ben sql "UPDATE visits SET photo = CAST(x'$cell' AS TEXT) WHERE id = 2"
on ben verify; want "the exit code of verify" $? 0
on ben sync -m again; want "the exit code of his sync" $? 0
