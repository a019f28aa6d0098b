#!/usr/bin/env bash
# T48. Ben has put a tag on the stick, and Ana has one of that name on another commit. Her sync with the home advises her to push hers.
# Right: that push works, or is not advised. CONTROL=1: Ben's tag has another name.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ana ben
mkdir usb; for n in ana ben; do must on $n remote add stick "$W/usb"; must on $n sync stick; done
edit ben "INSERT INTO t VALUES (1)"; must on ben tag "$(pick final draft)"; must on ben push stick "$(pick final draft)"
save ana "INSERT INTO t VALUES (2)"; must on ana tag final; must on ana sync stick
run on ana sync; grep -q "push origin final' shares" <<<"$said" || right "no push is advised"
run on ana push origin final; want "the advised push's exit code" $code 0
