#!/usr/bin/env bash
# A field sheet has "2026-05-01 10:30-11:30" for a visit, so its column comes in as TEXT. The office then makes it a TIMESTAMP.
# Expected: that is refused, as the import and the page refuse a span, and the visit doesn't become 22:00. CONTROL=1 gives only the start.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
printf 'id,began\n1,2026-05-01T09:00:00+02:00\n2,2026-05-01 10:30%s\n' "$(pick -11:30 '')" >visits.csv
must on office import visits visits.csv --key id
given "the column's type" "$(ask office "SELECT type FROM pragma_table_info('visits') WHERE name = 'began'")" TEXT
run on office sql "ALTER TABLE visits ALTER COLUMN began TYPE TIMESTAMP"
! control && refused span && { echo "a clear refusal, which is right"; exit 0; }
want "the time of visit 2" "$(ask office "SELECT time(began) FROM visits WHERE id = 2")" 10:30:00
