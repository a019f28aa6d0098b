#!/usr/bin/env bash
# A262. Bob takes a heron off the weir, and adds one at the ford. Ann, who hasn't heard, adds 140 at the weir and takes one
# off the ford. She syncs, and reverts that. Right: nobody is asked, and his work stays. Control: she had heard of it.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
save bob "UPDATE sites SET herons = herons + iif(code = 'A', -1, 1)"
triggered || hears ann
edit ann "UPDATE sites SET herons = herons + iif(code = 'A', 140, -1)"; slip=$(last ann); hears ann
run on ann revert "$slip"; ((code == 0)) || wrong "the revert doesn't go through"
hears ann office
want "the herons" "$(ask office "SELECT group_concat(herons, '/') FROM sites")" 9/1
