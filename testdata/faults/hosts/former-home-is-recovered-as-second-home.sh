#!/usr/bin/env bash
# The office moves the home. The old host's manifest is then damaged. Ana was away throughout, and does what her sync advises.
# Expected: she is not told that her work is at home, or the advice says that the survey may have moved. CONTROL=1: the manifest stays sound.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana; rules; must on ana sync
must on office remote add second "$W/second"; must on office sync second; must on office remote home second
triggered && flip host/manifest $(($(wc -c <host/manifest) - 1))
edit ana "INSERT INTO t VALUES (1, 'a month of work')"
if refuses "$LOST|damaged|checksum|moved" ana sync; then
  grep -qi 'moved' "$W/said" && exit 0
  refuses 'moved|curator' ana remote recover && exit 0
fi
refuses moved ana sync || wrong "her work is on a host that nobody reads"
exit 0
