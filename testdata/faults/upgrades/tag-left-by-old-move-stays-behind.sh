#!/usr/bin/env bash
# 0.3.0 moves the home, and leaves behind a tag that Ana shared meanwhile (D13). After the upgrade the curator does what the changelog says for
# tags that a move left behind: she syncs with the old host and then with the new one, and pushes the tag there. It needs $UNFIXED.
# Expected: the new home has the tag. CONTROL=1: Ben doesn't sync during the move, so 0.3.0 takes the tag along.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
NEW=$T; T=${UNFIXED:-}; [ -x "$T" ] || broke "UNFIXED must name a build of 0.3.0"
on_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana ben
for n in office ben; do must on $n remote add second "$W/second"; must on $n sync second; done
rule office hold 'PUT .*manifest'; begin office remote home second; caught office
save ana "INSERT INTO t VALUES (1, 'ana')"; must on ana tag season; must on ana push origin season
triggered && save ben "INSERT INTO t VALUES (2, 'ben')" second
lift office; wait $pid || broke "0.3.0 did not move the home"
T=$NEW
does office sync origin; does office sync second; does office push second season; runs office status; runs office verify --remote second
look "$W/second"
want "the tag on the new home" "$(on new tag | grep -c season)" 1
