#!/usr/bin/env bash
# The office moves the home, and later empties the old bucket to stop paying for it. Ana was away throughout. Her sync advises a recovery, which she runs.
# Expected: she is not told that her work is at home, or the advice says that the survey may have moved. CONTROL=1: the old bucket is left as it is.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
on_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana; rules; must on ana sync
must on office remote add second "$W/second"; must on office sync second; must on office remote home second
if triggered; then
  for key in $(http "$url/surveys?list-type=2" | grep -o '<Key>[^<]*' | cut -c6-); do must http -f -X DELETE "$url/surveys/$key"; done
fi
edit ana "INSERT INTO t VALUES (1, 'a month of work')"
if refuses "$LOST|moved" ana sync; then
  grep -qi 'moved' "$W/said" && exit 0
  refuses 'moved|curator' ana remote recover && exit 0
fi
refuses moved ana sync || wrong "her work is on a host that nobody reads"
exit 0
