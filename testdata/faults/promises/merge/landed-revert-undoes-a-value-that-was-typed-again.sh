#!/usr/bin/env bash
# A111. Ann's revert of a depth of 3 lands. Bob has meanwhile changed it to 5, and measured 3 again.
# Right: somebody is asked. Control: he measures 4.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
edit ann "UPDATE sites SET depth = 3"; slip=$(last ann); hears ann bob
edit bob "UPDATE sites SET depth = 5 WHERE code = 'A'"
edit bob "UPDATE sites SET depth = $(pick 3 4) WHERE code = 'A'"
must on ann revert "$slip"; hears ann
asks bob sync
want "Bob's depth is there" "$(ask bob "SELECT depth >= 3 FROM sites WHERE code = 'A'")" 1
