#!/usr/bin/env bash
# A141. Ann and Bob each add 1.5 to a REAL of 1.
# Right: the equal numbers clash. Control: Bob adds 2.5.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
save ann "UPDATE sites SET depth = depth + 1.5 WHERE code = 'A'"
edit bob "UPDATE sites SET depth = depth + $(pick 1.5 2.5) WHERE code = 'A'"
asks bob sync
want "both additions are there" "$(ask bob "SELECT depth = 4 FROM sites WHERE code = 'A'")" 1
