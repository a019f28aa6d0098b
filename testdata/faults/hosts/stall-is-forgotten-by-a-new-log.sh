#!/usr/bin/env bash
# H12. Ann's swap stalls, and meanwhile the office reads the count as of a second that is over. The home is then moved, and later
# emptied and filled again. Expected: each time, a new laptop gives that count too, or refuses. Control: she sends only afterwards.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE counts (n INTEGER); INSERT INTO counts VALUES (10)" ann
edit ann "UPDATE counts SET n = 99"
if triggered; then rule link hold 'PUT .*/manifest'; begin ann push; caught link; fi
during=$(moment); must on office fetch; count_at office "$during" 10
if triggered; then lift link; wait $pid; else must on ann push; fi
after=$(moment); must on office sync
must on office remote add drive "$W/host"; must on office sync drive; must on office remote home drive
look; count_at_or_doubt new "$during" 10; count_at new "$after" 99
rm -rf host; mkdir host; does office remote recover drive; does office sync drive
look; count_at_or_doubt new "$during" 10; count_at new "$after" 99
