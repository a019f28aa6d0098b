#!/usr/bin/env bash
# A172. Ann sets every depth to 3 by a slip. Bob measures 3 at the weir. Ann, who has not heard, reverts, and adds a sample.
# Right: only the weir's depth waits, and her sample lands. Control: Bob measures 4, which clashes too.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
edit ann "UPDATE sites SET depth = 3"; slip=$(last ann); hears ann
triggered || hears bob
save bob "UPDATE sites SET depth = $(pick 3 4) WHERE code = 'A'"
must on ann revert "$slip"
edit ann "INSERT INTO samples VALUES ('S2', 'B', 5)"; run on ann sync
hears office
want "the samples" "$(ask office "SELECT count(*) FROM samples")" 2
