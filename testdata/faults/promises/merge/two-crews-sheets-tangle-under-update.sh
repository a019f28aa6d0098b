#!/usr/bin/env bash
# A204. Ann and Bob each type a sheet of their own, for their own site, and import it with --update and empty ids.
# The two share no row, and neither began as an export.
# Right: both syncs land. Control: they import without --update.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
{ echo id,site,species,n; for i in $(seq 20); do echo ",A,sp$i,$((i % 3 + 1))"; done; } >ann.csv
{ echo id,site,species,n; for i in $(seq 20); do echo ",B,sp$i,$((i % 4 + 1))"; done; } >bob.csv
for n in ann bob; do must on $n import birds "$PWD/$n.csv" $(pick --update ""); done
must on ann sync -m weir
run on bob sync -m ford; hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 41
