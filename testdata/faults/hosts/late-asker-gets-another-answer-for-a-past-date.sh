#!/usr/bin/env bash
# The host is a folder. The office reads the count as of a second that is over. Ann then syncs, with a clock that is an hour slow.
# A new laptop asks about that second. Expected: it gets the office's answer, or is refused. Control: her clock is right.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE counts (n INTEGER); INSERT INTO counts VALUES (10)" ann
sleep 1; moment=$(date -u +%FT%TZ); sleep 2
must on office fetch; count_at office "$moment" 10
if triggered; then slow_clock; fi
edit ann "UPDATE counts SET n = 99"; does ann sync; right_clock
look; count_at_or_doubt new "$moment" 10
