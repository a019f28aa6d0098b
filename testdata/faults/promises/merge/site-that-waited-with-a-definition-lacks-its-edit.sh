#!/usr/bin/env bash
# A158. Ben edits the weir. Then he deletes it, and drops the key of the samples, which a rule holds. The curator turns that down.
# Right: the weir is back with his edit. Control: a rule holds the deletion itself.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ben
rules most-rows 1; hears ben
edit ben "UPDATE sites SET depth = 3 WHERE code = 'A'"
clash ben "DELETE FROM sites WHERE code = 'A'; $(pick "ALTER TABLE samples DROP PRIMARY KEY" "DELETE FROM sites")"
hears office
exits 3 on office review "$(ask office "SELECT branch FROM trail_held LIMIT 1")"
must on office resolve --ours
want "the depth" "$(ask office "SELECT depth = 3 FROM sites WHERE code = 'A'")" 1
