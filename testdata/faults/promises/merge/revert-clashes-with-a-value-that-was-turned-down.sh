#!/usr/bin/env bash
# A56. Ann's name for a site lands. Bob's waits, and the curator keeps Ann's. Ann then reverts her commit.
# Right: the revert is clean, since the shared cell has had only her value since. Control: Bob edits another site.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
save ann "UPDATE sites SET name = 'old weir' WHERE code = 'A'"; hers=$(last ann)
if triggered; then
  clash bob "UPDATE sites SET name = 'new weir' WHERE code = 'A'"; answers ours
else
  save bob "UPDATE sites SET name = 'new ford' WHERE code = 'B'"
fi
hears ann
run on ann revert "$hers"
((code == 0)) || { on ann conflicts; wrong "the revert asks"; }
want "the name" "$(ask ann "SELECT name FROM sites WHERE code = 'A'")" weir
