#!/usr/bin/env bash
# A visit in Denver at 17:00 on 1 March is written to a DATE column. Any other hour is refused, as a time of day.
# Expected: a refusal, or 1 March. CONTROL=1 is an hour earlier.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
A sql "CREATE TABLE visits (id INTEGER PRIMARY KEY, day DATE)" || exit 2
hour=17; [ -n "${CONTROL:-}" ] && hour=16
try a sql "INSERT INTO visits VALUES (1, '2024-03-01T$hour:00:00-07:00')"
want "the day" "$(ask a "SELECT day FROM visits")" 2024-03-01
