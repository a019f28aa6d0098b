#!/usr/bin/env bash
# A178. Ann adds 1.5 to a depth and Bob adds 2.5. Each then types the measured 7.
# Right: equal typed values merge. Control: they type their first values too.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
edit ann "UPDATE sites SET depth = $(pick "depth +" "") 1.5 WHERE code = 'A'"; save ann "UPDATE sites SET depth = 7 WHERE code = 'A'"
edit bob "UPDATE sites SET depth = $(pick "depth +" "") 2.5 WHERE code = 'A'"; edit bob "UPDATE sites SET depth = 7 WHERE code = 'A'"
run on bob sync
want "Bob's exit code" "$code" 0
