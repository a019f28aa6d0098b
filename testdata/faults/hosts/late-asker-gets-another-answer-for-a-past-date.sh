#!/usr/bin/env bash
# The host is a folder. The office reads the count as of a second that is over. Ann then syncs, with a clock that is an hour slow.
# A new laptop asks about that second. Expected: it gets the office's answer, or is refused. Control: her clock is right.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE counts (n INTEGER); INSERT INTO counts VALUES (10)" ann
sleep 1; moment=$(date -u +%FT%TZ); sleep 2
must on office fetch; gives office "$moment" 10
if triggered; then slow_clock; fi
edit ann "UPDATE counts SET n = 99"; works ann sync; right_clock
look; keeps new "$moment" 10
