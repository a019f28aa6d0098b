#!/usr/bin/env bash
# The database was once exported for a map. Later three samples are entered, and get their results in a fresh CSV export.
# Expected: no question, since the GeoPackage has a label and is no CSV file. With CONTROL=1 there was no map.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT, lab TEXT); INSERT INTO samples VALUES (1, 'weir', 'clean'), (2, 'ford', 'clean')"
control || must on office export --all map.gpkg
must on office sql "INSERT INTO samples VALUES (3, 'mill', 'waits'), (4, 'pool', 'waits'), (5, 'fen', 'waits')"
must on office commit -m samples
must on office export samples samples.csv
sed -i s/waits/clean/ samples.csv
works on office import samples samples.csv --update
want "clean samples" "$(ask office "SELECT count(*) FROM samples WHERE lab = 'clean'")" 5
