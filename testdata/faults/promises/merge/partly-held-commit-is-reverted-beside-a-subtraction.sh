#!/usr/bin/env bash
# A261. Ann gives both sites a depth and 5 herons. Her weir waits, since Bob has measured it. He has also taken a heron off
# each site, unaware of hers. Right: she can revert her commit, and his work stays. Control: he adds a heron.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
edit ann "UPDATE sites SET depth = 3, herons = herons + 5"; slip=$(last ann)
edit bob "UPDATE sites SET depth = 4 WHERE code = 'A'"
save bob "UPDATE sites SET herons = herons $(pick - +) 1"
exits 3 on ann sync
run on ann revert "$slip"; ((code == 0)) || wrong "the revert doesn't go through"
hears ann office
want "the sites" "$(ask office "SELECT group_concat(CAST(depth AS INTEGER) || ':' || herons, '/') FROM sites")" "$(pick 4:9/2:-1 4:11/2:1)"
