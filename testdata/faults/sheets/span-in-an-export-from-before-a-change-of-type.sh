#!/usr/bin/env bash
# An export's text column becomes a TIMESTAMP while the file is away. It comes back with a span of time in a new row.
# Expected: a refusal, as for any other file. With CONTROL=1 the export is made after the change.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE visits (id INTEGER PRIMARY KEY, began TEXT); INSERT INTO visits VALUES (1, '2026-05-01 09:00')"
control || must on office export visits visits.csv
must on office sql "ALTER TABLE visits ALTER COLUMN began TYPE TIMESTAMP"
must on office commit -m type
! control || must on office export visits visits.csv
echo '2,2026-05-01 10:30-11:30' >>visits.csv
control_may_ask=1 imports span office visits visits.csv --update
want "visits at 22:00" "$(ask office "SELECT count(*) FROM visits WHERE began = '2026-05-01 22:00:00'")" 0
