#!/usr/bin/env bash
# The host is a folder. The office reads the count as of a second that is over. Ann then syncs, with TABLETRAIL_DATE an hour back.
# A new laptop asks about that second. Expected: it gets the office's answer, or is refused. Control: she doesn't set it.
# That variable dates only her commit. A clock that is really slow would date the landing on a drive too, which is not tested here.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE counts (n INTEGER); INSERT INTO counts VALUES (10)" ann
sleep 1; moment=$(date -u +%FT%TZ); sleep 2
must on office fetch; gives office "$moment" 10
if triggered; then export TABLETRAIL_DATE=$(date -u -d '1 hour ago' +%FT%TZ); fi
edit ann "UPDATE counts SET n = 99"; works ann sync; unset TABLETRAIL_DATE
look; keeps new "$moment" 10
