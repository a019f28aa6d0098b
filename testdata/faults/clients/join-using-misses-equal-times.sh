#!/usr/bin/env bash
# A logger's times have an offset, so its import makes them TEXT. A TIMESTAMP equals any spelling of its value (docs/sql.md).
# Expected: the logger's rows join the visit by USING, as they do by ON, whichever table comes first; or the join is refused.
# CONTROL=1 joins with ON.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
printf 'began,temperature\n2024-03-01T14:30:00+02:00,7.5\n2024-03-02T14:30:00+02:00,8.5\n' >logger.csv
A import logger logger.csv || exit 2
A sql "CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP); INSERT INTO visits VALUES (1, '2024-03-01T14:30:00+02:00')" || exit 2
how="USING (began)"; [ -n "${CONTROL:-}" ] && how="ON logger.began = visits.began"
want "rows with the visits first" "$(ask a "SELECT count(*) FROM visits JOIN logger $how")" 1
try a sql "SELECT count(*) FROM logger JOIN visits $how"
want "rows with the logger first" "$(ask a "SELECT count(*) FROM logger JOIN visits $how")" 1
