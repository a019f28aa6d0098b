#!/usr/bin/env bash
# A111. Ann sets every depth to 3 by a slip. Bob measures 3 at the weir, and that lands. Ann, who has not heard, reverts.
# Right: Bob's 3 stays, or somebody is asked. Control: she hears of his work before she reverts.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
edit ann "UPDATE sites SET depth = 3"; slip=$(last ann); hears ann
save bob "UPDATE sites SET depth = 3 WHERE code = 'A'"
triggered || hears ann
asks ann revert "$slip"
asks ann sync
hears office
want "Bob's depth is there" "$(ask office "SELECT depth = 3 FROM sites WHERE code = 'A'")" 1
