#!/usr/bin/env bash
# While the home is being moved, Ana syncs with the old one and shares a tag there, and Ben syncs with the new one.
# Expected: once the move has ended and the office has synced with both hosts, the new home has the tag. CONTROL=1: Ben doesn't sync.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
on_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana ben
for n in office ben; do must on $n remote add second "$W/second"; must on $n sync second; done
rule office hold 'PUT .*manifest'; begin office remote home second; caught office
save ana "INSERT INTO t VALUES (1, 'ana')"; must on ana tag season; must on ana push origin season
if triggered; then edit ben "INSERT INTO t VALUES (2, 'ben')"; refuses move ben sync second; fi
lift office; wait $pid; code=$?; cat office.said; ((code == 0)) || { does office sync second; does office sync; does office remote home second; }
does office sync origin; does office sync second
look "$W/second"
want "the tag on the new home" "$(on new tag | grep -c season)" 1
