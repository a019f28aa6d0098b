#!/usr/bin/env bash
# In Chile summer time starts at midnight, so 6 September 2026 has no 00:00. Ana commits at 23:30 on the 5th and on the 6th.
# Expected: --at gives each of those days to its end. CONTROL=1 does the same a week later.
. "$(dirname "$0")/../lib.sh"
export TZ=America/Santiago
[ "$(date -d 2026-09-06T12:00:00Z +%z)" = -0300 ] || broke "this machine lacks the time zone"
first=$(pick 2026-09-05 2026-09-12) second=$(pick 2026-09-06 2026-09-13)
must "$T" init a
must on a sql "CREATE TABLE bats (n INTEGER)"
TABLETRAIL_DATE=2026-09-01T12:00:00Z must on a commit -m start
for moment in "${first}T23:30:00$(pick -04:00 -03:00)" "${second}T23:30:00-03:00"; do
  must on a sql "INSERT INTO bats VALUES (1)"
  TABLETRAIL_DATE=$moment must on a commit -m night
done
at() { on a sql --at "$1" --format csv "SELECT count(*) FROM bats" | tail -1; }
want "rows at the end of $first and of $second" "$(at $first) $(at $second)" "1 2"
