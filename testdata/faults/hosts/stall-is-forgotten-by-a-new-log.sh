#!/usr/bin/env bash
# H12. Ann's swap stalls, and meanwhile the office reads the count as of a second that is over. The home is then moved, and later
# emptied and filled again. Expected: each time, a new laptop gives that count too, or refuses. Control: she sends only afterwards.
. "$(dirname "$0")/lib.sh"
start_bucket "CREATE TABLE counts (n INTEGER); INSERT INTO counts VALUES (10)" ann
edit ann "UPDATE counts SET n = 99"
if triggered; then rule link hold 'PUT .*/manifest'; begin ann push; caught link; fi
during=$(moment); must on office fetch; gives office "$during" 10
if triggered; then lift link; wait $pid; else must on ann push; fi
after=$(moment); must on office sync
must on office remote add drive "$W/host"; must on office sync drive; must on office remote home drive
look; keeps new "$during" 10; gives new "$after" 99
rm -rf host; mkdir host; works office remote recover drive; works office sync drive
look; keeps new "$during" 10; gives new "$after" 99
