#!/usr/bin/env bash
# An export comes back unchanged. Then, twice, a row is added, and is corrected in a fresh export at that path.
# Expected: no question, since every export has come back. With CONTROL=1 the first one comes back with an edit.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT, n INTEGER); INSERT INTO samples VALUES (1, 'weir', 1), (2, 'ford', 2)"
must on office export samples samples.csv
! control || sed -i s/weir/pool/ samples.csv
must on office import samples samples.csv --update
for id in 3 4; do
  must on office sql "INSERT INTO samples VALUES ($id, 'site $id', 0)"
  must on office commit -m "sample $id"
  must on office export samples samples.csv
  sed -i "s/site $id,0/site $id,9/" samples.csv
  works on office import samples samples.csv --update
  must on office commit -m "count $id"
done
want "the counts" "$(ask office "SELECT n FROM samples WHERE id > 2")" "9 9"
