#!/usr/bin/env bash
# Ana and Ben each list 100 catches of one day, in files of their own. By chance 20 of the rows are equal, and not in a run.
# Expected: both files are added without a question, as in 0.3.0. CONTROL=1 gives Ben another day.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE catches (day DATE, plot INTEGER, species TEXT, n INTEGER)"
{ echo day,plot,species,n; for i in $(seq 100); do echo "2026-05-01,$i,DM,1"; done; } >ana.csv
{ echo day,plot,species,n; for i in $(seq 100); do echo "2026-05-0$(pick 1 2),$i,DM,$((1 + i % 5))"; done; } >ben.csv
must on office import catches "$W/ana.csv"
must on office commit -m Ana
works on office import catches "$W/ben.csv"
want "the rows" "$(ask office "SELECT count(*) FROM catches")" 200
