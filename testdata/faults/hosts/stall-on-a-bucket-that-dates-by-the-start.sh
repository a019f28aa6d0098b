#!/usr/bin/env bash
# H12. The bucket dates a file by when its upload began. Ann's swap stalls, in a push and then in a sync, and meanwhile the office reads
# the count as of a second that is over. Expected: a new laptop gives that count too, or refuses. Control: she sends only afterwards.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE counts (n INTEGER); INSERT INTO counts VALUES (10)" ann
touch link.early; n=10
for send in push sync; do
  edit ann "UPDATE counts SET n = $((n + 1))"
  if triggered; then rule link hold 'PUT .*/manifest'; begin ann $send; caught link; fi
  during=$(moment); must on office fetch; count_at office "$during" $n
  on office tables --at "$during" 2>&1 | grep "not settled" >/dev/null || wrong "the office is not told that its answer may not last"
  if triggered; then lift link; wait $pid; else must on ann $send; fi
  after=$(moment)
  look $S3 --endpoint "$via"; count_at_or_doubt new "$during" $n; count_at new "$after" $((++n))
done
