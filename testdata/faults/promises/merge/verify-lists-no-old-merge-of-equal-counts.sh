#!/usr/bin/env bash
# A43. Under 0.5.0, which OLD5 names, two crews' equal counts become one. Today's rules would hold the second.
# Right: verify --merges lists that merge. Control: their labels differ, and it lists none.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
new=$T; T=$OLD5
start "$SURVEY" ann bob
save ann "INSERT INTO samples VALUES ('S2', 'A', 1)"
save bob "INSERT INTO samples VALUES ('$(pick S2 S3)', 'A', 1)"
hears office; merge=$(last office); T=$new
run on office verify --merges
grep -q "${merge:0:12}" <<<"$said" && listed=yes || listed=no
want "the merge is listed" $listed "$(pick yes no)"
