#!/usr/bin/env bash
# A172. Ann's revert clashes with Bob's equal depth at the weir. She renames the weir before she hears that it is held.
# Right: the ford's depth goes back at once, and the review asks about the weir's. Control: Bob measures 4, which clashes too.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
edit ann "UPDATE sites SET depth = 3"; slip=$(last ann); hears ann
triggered || hears bob
save bob "UPDATE sites SET depth = $(pick 3 4) WHERE code = 'A'"
must on ann revert "$slip"
cp -a ann unaware; exits 3 on ann sync; rm -rf ann; mv unaware ann
edit ann "UPDATE sites SET name = 'dam' WHERE code = 'A'"; run on ann sync
hears office
depths() { ask office "SELECT group_concat(CAST(depth AS INTEGER), '+') FROM sites"; }
want "the depths before the review" "$(depths)" "$(pick 3 4)+2"
answers ours
want "the depths" "$(depths)" "$(pick 3 4)+2"
want "the name" "$(ask office "SELECT name FROM sites WHERE code = 'A'")" dam
