#!/usr/bin/env bash
# A106. Bob's edit of a sample's count and site waits, for the count. Ann corrects the old site's code, and puts it back.
# Right: only the count clashes, so ours leaves Bob's site. Control: Ann leaves the code alone.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
save ann "UPDATE samples SET mayflies = 13"
clash bob "UPDATE samples SET mayflies = 14, site = 'B'"
if triggered; then save ann "UPDATE sites SET code = 'A2' WHERE code = 'A'"; save ann "UPDATE sites SET code = 'A' WHERE code = 'A2'"; fi
answers ours
want "the sample" "$(ask office "SELECT site || ' ' || mayflies FROM samples")" "B 13"
