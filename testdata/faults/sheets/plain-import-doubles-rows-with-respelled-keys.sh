#!/usr/bin/env bash
# A spreadsheet has made the exported plots 001 to 003 into 1 to 3, and Carla has added a fourth. She forgets --update.
# Expected: the import is refused, as it is when the keys have kept their zeros (CONTROL=1).
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE plots (code TEXT PRIMARY KEY, name TEXT, trees INTEGER);
  INSERT INTO plots VALUES ('001', 'weir', 12), ('002', 'ford', 30), ('003', 'mill', 7)"
must on office export plots plots.csv
control || sed -i 's/^"\?00\([0-9]\)"\?,/\1,/' plots.csv
echo 104,pool,5 >>plots.csv
try office import plots plots.csv
want "the number of plots" "$(ask office "SELECT count(*) FROM plots")" 4
