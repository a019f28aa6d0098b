#!/usr/bin/env bash
# A81. Ann types a count. Bob's stale commit adds 1 at both sites, of which one waits. He reverts that commit.
# Right: nothing waits, and both additions are gone. Control: Bob typed his counts.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
save ann "UPDATE sites SET herons = 3 WHERE code = 'A'"
edit bob "UPDATE sites SET herons = $(pick "herons + 1" 11)"; his=$(last bob)
exits 3 on bob sync
run on bob revert "$his"
((code == 0)) || wrong "he can't revert it"
hears bob office
want "the herons and the held rows" "$(ask office "SELECT sum(herons) || ' ' || (SELECT count(*) FROM trail_held) FROM sites")" "3 0"
