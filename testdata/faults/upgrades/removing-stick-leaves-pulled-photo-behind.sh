#!/usr/bin/env bash
# Ana pulls Ben's row from the stick, takes it home, and removes the stick's remote. Right: that is refused, or his photo is at home. CONTROL=1: she syncs with the stick.
CASE=photo exec bash "$(dirname "$0")/removing-old-stick-drops-crews-waiting-work.sh" "$@"
