#!/usr/bin/env bash
# A116. Ann adds 140 to 10 by a slip. The office reverts that, while she subtracts 140. The curator answers with add.
# Right: add leaves the clash open, since both undo one slip. Control: Ann reverts too.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann
edit ann "UPDATE sites SET herons = herons + 140 WHERE code = 'A'"; slip=$(last ann); hears ann office
must on office revert "$slip"; hears office
if triggered; then edit ann "UPDATE sites SET herons = herons - 140 WHERE code = 'A'"; else must on ann revert "$slip"; fi
exits 3 on ann sync
exits 3 on office review
run on office resolve --add
want "the herons" "$(ask office "SELECT herons FROM sites WHERE code = 'A'")" 10
