#!/usr/bin/env bash
# A54. Ann types a count, and Bob's stale +1 waits. He withdraws it with `revert origin/BRANCH`, as review.md says.
# Right: nothing waits, and the count is Ann's. Control: Bob typed his count too.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
save ann "UPDATE sites SET herons = 3 WHERE code = 'A'"
clash bob "UPDATE sites SET herons = $(pick "herons + 1" 11) WHERE code = 'A'"
run on bob revert "origin/$(ask bob "SELECT branch FROM trail_held")"
((code == 0)) || wrong "he can't withdraw it"
hears bob office
want "the herons and the held rows" "$(ask office "SELECT herons || ' ' || (SELECT count(*) FROM trail_held) FROM sites WHERE code = 'A'")" "3 0"
