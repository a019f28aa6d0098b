#!/usr/bin/env bash
# A CHECK says that a visit's last known time is no later than 06:00 on the permit's last day. One visit ends at 12:30 that day.
# Expected: the row is refused, since the same condition in a query is false for it. CONTROL=1 checks the bare column.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
time="coalesce(ended, began)"; [ -n "${CONTROL:-}" ] && time=ended
rule="$time <= '2024-09-30T06:00:00Z'"
try a sql "CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP, ended TIMESTAMP, CHECK ($rule))"
A sql "INSERT INTO visits VALUES (1, '2024-09-29T05:00:00Z', '2024-09-29T12:30:00Z')" || exit 2
A sql "INSERT INTO visits VALUES (2, '2024-09-30T05:00:00Z', '2024-09-30T12:30:00Z')"
quiet a commit -m visits || exit 2
want "committed rows that break the CHECK's condition" "$(ask a "SELECT count(*) FROM visits WHERE NOT ($rule)")" 0
