#!/usr/bin/env bash
# X7. A copy by cp -r has the home's path. Right: it takes no push either, and takes both a push and a sync once it is recovered.
# CONTROL=1: the copy took the home's place under 0.5.0 ($OLD5), so the upgrade asks nothing.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
new=$T
triggered || T=${OLD5:-}
[ -x "$T" ] || broke "OLD5 must name a build of edda767b"
start "$COUNTS" ana
sleep 2.1; cp -r host backup; mv host drawer; mv backup host
T=$new
edit ana "INSERT INTO counts VALUES (1, 10)"
if triggered; then
  run on ana push; refused "copies of the home" || wrong "the push is not refused"
  must on office remote recover
fi
run on ana push; want "the push's exit code" $code 0
edit office "INSERT INTO counts VALUES (2, 20)"
run on office sync; want "the sync's exit code" $code 0
want "the counts" "$(ask office 'SELECT n FROM counts')" "10 20"
