#!/usr/bin/env bash
# A176. Ann adds 140 to 10 by a slip, and subtracts 140. The office syncs, and reverts the slip.
# Right: the count stays 10, or somebody is asked. Control: the office reverts before it hears of the subtraction.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann
edit ann "UPDATE sites SET herons = herons + 140 WHERE code = 'A'"; slip=$(last ann); hears ann office
save ann "UPDATE sites SET herons = herons - 140 WHERE code = 'A'"
! triggered || hears office
asks office revert "$slip"
asks office sync
want "the herons" "$(ask office "SELECT herons FROM sites WHERE code = 'A'")" 10
