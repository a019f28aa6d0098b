#!/usr/bin/env bash
# A sheet has the span 14:30 -1530, or 14:30-15 under --verbatim. No place is 15 hours behind UTC.
# Expected: both are refused. With CONTROL=1 they are true offsets.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP)"
printf 'id,began\n1,2026-05-01 14:30 -%s\n' "$(pick 1530 0500)" >a.csv
printf 'id,began\n2,2026-05-01 14:30-%s\n' "$(pick 15 05)" >b.csv
run on office import visits "$W/a.csv"
run on office import --verbatim visits "$W/b.csv"
want "visits on another day" "$(ask office "SELECT count(*) FROM visits WHERE date(began) <> '2026-05-01'")" 0
control && want visits "$(ask office "SELECT count(*) FROM visits")" 2
exit 0
