#!/usr/bin/env bash
# The office and Ana each begin a source, and each has a test that the other's download lacks. The office deletes both tests.
# The next download has all, and may bring neither back, even if the table was renamed. In the control Ana syncs before she imports.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" ana
printf '%s\n' site,KEY a,k1 test,k2 > h.csv
must on office import --source h h.csv; must on office sync -m first
control && must on ana sync
printf '%s\n' site,KEY a,k1 test,k3 > h.csv
must on ana import --source h h.csv
must on ana sync -m first
must on office sync
send office "DELETE FROM h WHERE site = 'test'"
printf '%s\n' site,KEY a,k1 test,k2 test,k3 c,k4 > h.csv
must on ana sync; must on ana sql "ALTER TABLE h RENAME TO homes"
works on ana import --source h h.csv
want "sites after a rename" "$(ask ana "SELECT site FROM homes")" "a c"
run on ana sql "SELECT * FROM h"
refused "no such table" || wrong "the source began again beside its table"
works on office import --source h h.csv
want "sites" "$(ask office "SELECT site FROM h")" "a c"
