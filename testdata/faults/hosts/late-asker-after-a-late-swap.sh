#!/usr/bin/env bash
# H12. Ann's swap is over 12 s on its way to the bucket. Meanwhile the office reads the count as of a second that is over. Expected: a new laptop
# gives that count too, or refuses, both before and after the next swap. A second after her swap has her count. Control: she sends only afterwards.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE counts (n INTEGER); INSERT INTO counts VALUES (10)" ann
edit ann "UPDATE counts SET n = 99"
if triggered; then rule link hold 'PUT .*/manifest'; begin ann push; caught link; fi
during=$(moment); must on office fetch; count_at office "$during" 10
if triggered; then sleep 9; lift link; wait $pid; fi
must on ann push; after=$(moment)
for next in 100 101; do
  look $S3 --endpoint "$via"; count_at_or_doubt new "$during" 10; count_at new "$after" 99
  save ann "UPDATE counts SET n = $next"
done
