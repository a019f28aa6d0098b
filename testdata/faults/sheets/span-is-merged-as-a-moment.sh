#!/usr/bin/env bash
# Ana writes a span of time into a text column, which the office has meanwhile made a TIMESTAMP. Expected: her row waits, as any
# other text that doesn't fit does. With CONTROL=1 she writes one moment.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, began TEXT); INSERT INTO visits VALUES (1, '2026-05-01 09:00')" ana
must on ana sql "INSERT INTO visits VALUES (2, '2026-05-01 10:30$(pick -11:30 '')')"
send office "ALTER TABLE visits ALTER COLUMN began TYPE TIMESTAMP"
run on ana sync -m visit
((code == 0 || code == 3)) || broke "exit $code"
must on office sync
want "visits at 22:00" "$(ask office "SELECT count(*) FROM visits WHERE began = '2026-05-01 22:00:00'")" 0
