#!/usr/bin/env bash
# A field sheet has "2026-05-01 10:30-11" for a visit. Expected: the import refuses it, as the page does, and doesn't store 21:30.
# CONTROL=1 gives only the start.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP)"
printf 'id,began\n1,2026-05-01 09:00\n2,2026-05-01 10:30%s\n' "$(pick -11 '')" >visits.csv
imports span office visits visits.csv
want "the time of visit 2" "$(ask office "SELECT time(began) FROM visits WHERE id = 2")" 10:30:00
