#!/usr/bin/env bash
# A111. Ann and Bob give the weir one new code, and Ann reverts her commit.
# Right: his code stays, or somebody is asked. Control: he also corrects its name.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
edit ann "UPDATE sites SET code = 'Z' WHERE code = 'A'"; hers=$(last ann); hears ann
save bob "UPDATE sites SET code = 'Z', name = '$(pick weir dam)' WHERE code = 'A'"
hears ann
asks ann revert "$hers"
want "the codes" "$(ask ann "SELECT code FROM sites ORDER BY 1")" "B Z"
