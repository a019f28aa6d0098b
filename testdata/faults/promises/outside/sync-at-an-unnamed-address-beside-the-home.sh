#!/usr/bin/env bash
# P9, P98. Ana has a second remote for the home, at an address that nobody has named, so it may be a copy. Right: a sync there claims neither
# "saved" nor "up to date", says how to go on, and refuses her work. In the control she has named it, and the sync brings the office's row.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "$COUNTS" ana; proxy lan; [ -n "$via" ] || broke "no endpoint"
must on ana remote add lan $S3 --endpoint "$via"
save office "INSERT INTO counts VALUES (1, 10)"
if triggered; then
  run on ana sync lan
  grep -qE '^(saved|up to date)' <<<"$said" && wrong "it claims too much"
  grep -q -- --also <<<"$said" || wrong "it doesn't say how to go on"
  run on ana --json sync lan; echo "$said"
  grep -q '"up_to_date":false' <<<"$said" || wrong "a script is not told"
fi
edit ana "INSERT INTO counts VALUES (2, 20)"
if triggered; then run on ana sync lan; refused 'takes no work' || wrong "her work is not refused"; fi
must on ana remote home lan --also; must on ana sync lan; must on office sync
for n in ana office; do want "$n's counts" "$(ask $n "SELECT sum(n) FROM counts")" 30; done
