#!/usr/bin/env bash
# A214. Ann adds 50 herons to 10 by a slip, and Bob mends that by typing 10. He then adds 1. Ann syncs, reverts her slip,
# and answers the clash with resolve --add.
# Right: the clash stays open, since both sides set the count. Control: she reverts before she syncs, and the office answers.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
edit ann "UPDATE sites SET herons = herons + 50 WHERE code = 'A'"; slip=$(last ann); hears ann bob
save bob "UPDATE sites SET herons = 10 WHERE code = 'A'"
save bob "UPDATE sites SET herons = herons + 1 WHERE code = 'A'"
if triggered; then
  who=ann; hears ann; exits 3 on ann revert "$slip"
else
  who=office; must on ann revert "$slip"; exits 3 on ann sync; hears office; exits 3 on office review
fi
run on $who resolve --add
want "the herons" "$(ask $who "SELECT herons FROM sites WHERE code = 'A'")" 11
