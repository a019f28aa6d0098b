#!/usr/bin/env bash
# A field sheet has "2026-05-01 10:30-11:30" for a visit. Expected: the import refuses it, as the page does, and doesn't store 22:00.
# CONTROL=1 gives only the start.
. "$(dirname "$0")/../lib.sh"
q "$T" init a && q A sql "CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP)" || exit 2
end=-11:30; [ -n "${CONTROL:-}" ] && end=
printf 'id,began\n1,2026-05-01 09:00\n2,2026-05-01 10:30%s\n' "$end" >visits.csv
try a import visits visits.csv
want "the time of visit 2" "$(ask a "SELECT time(began) FROM visits WHERE id = 2")" 10:30:00
