#!/usr/bin/env bash
# The office and Ana each begin a source. The office keeps a copy of its table, and drops it. The next download must begin
# again with no question, and leave the copy alone. In the control Ana syncs before she imports.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" ana
printf '%s\n' site,KEY a,k1 b,k2 > h.csv
must on office import --source h h.csv; must on office sync -m first
control && must on ana sync
printf '%s\n' site,KEY a,k1 c,k3 > h.csv
must on ana import --source h h.csv; must on ana sync -m first
must on office sync
send office "CREATE TABLE pilot (site TEXT, KEY TEXT PRIMARY KEY); INSERT INTO pilot SELECT * FROM h"
send office "DROP TABLE h"
printf '%s\n' site,KEY a,k1 d,k4 > h.csv
works on office import --source h h.csv
want "sites" "$(ask office "SELECT site FROM h")" "a d"
want "the copy" "$(ask office "SELECT site FROM pilot")" "a b c"
