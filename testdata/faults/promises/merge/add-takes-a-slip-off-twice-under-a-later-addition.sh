#!/usr/bin/env bash
# A181. Ann adds 14 to 10 by a slip. The office reverts that, while she subtracts 14 and then counts 20 more. The curator answers with add.
# Right: add leaves the clash open, or gives 30. Control: she counts only 5 more.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann
adds() { edit ann "UPDATE sites SET herons = herons + $1 WHERE code = 'A'"; }
adds 14; slip=$(last ann); hears ann office
must on office revert "$slip"; hears office
adds -14; adds "$(pick 20 5)"; exits 3 on ann sync
exits 3 on office review
run on office resolve --add
[ "$(ask office "SELECT count(*) FROM trail_conflicts")" = 0 ] || right "the clash stays open"
want "the herons" "$(ask office "SELECT herons FROM sites WHERE code = 'A'")" "$(pick 30 15)"
