#!/usr/bin/env bash
# A208. Ann and Bob both correct the herons from 10 to 3, and his commit also has a slip. The office keeps Ann's count.
# Bob syncs, and reverts his commit because of the slip.
# Right: Ann's 3 stays, or there is a conflict row. Control: they correct the depth, which is no COUNTER.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
column=$(pick herons depth)
save ann "UPDATE sites SET $column = 3 WHERE code = 'A'"
edit bob "UPDATE sites SET $column = 3 WHERE code = 'A'; UPDATE samples SET mayflies = 1200"; slip=$(last bob)
if triggered; then exits 3 on bob sync; answers ours; fi
hears bob
asks bob revert "$slip"; asks bob sync; hears office
want "Ann's correction" "$(ask office "SELECT CAST($column AS INTEGER) FROM sites WHERE code = 'A'")" 3
