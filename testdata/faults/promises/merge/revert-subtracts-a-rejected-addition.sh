#!/usr/bin/env bash
# A207. The herons are 10. Ann types 12, and Bob adds 2 in a commit that also has a slip. The office rejects his addition.
# Ann adds 5 more. Bob syncs, and reverts his commit because of the slip.
# Right: 17, or a conflict row. Control: Ann typed 13, and the result is 18 or a conflict row.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
typed=$(pick 12 13)
save ann "UPDATE sites SET herons = $typed WHERE code = 'A'"
edit bob "UPDATE sites SET herons = herons + 2 WHERE code = 'A'; UPDATE samples SET mayflies = 1200"; slip=$(last bob)
exits 3 on bob sync; hears office
must on office review --reject "$(waiting)" -m "Those were egrets"; hears office ann
save ann "UPDATE sites SET herons = herons + 5 WHERE code = 'A'"; hears bob
asks bob revert "$slip"; asks bob sync; hears office
want "the herons" "$(ask office "SELECT herons FROM sites WHERE code = 'A'")" $((typed + 5))
