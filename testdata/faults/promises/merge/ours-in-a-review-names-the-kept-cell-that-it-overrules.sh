#!/usr/bin/env bash
# B102. Ann corrects a depth and deletes the site, and Bob's depth lands. Right: resolve --ours names her depth, which no conflict row showed.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
save bob "UPDATE sites SET depth = 3 WHERE code = 'A'"
edit ann "UPDATE sites SET depth = 7 WHERE code = 'A'"; clash ann "DELETE FROM sites WHERE code = 'A'"
hears office; exits 3 on office review; run on office resolve --ours
grep -q 'depth of 7' <<<"$said" || wrong "her depth went unshown"
want "the conflict rows" "$(ask office "SELECT count(*) FROM trail_conflicts")" 0
