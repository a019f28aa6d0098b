#!/usr/bin/env bash
# Y9. The survey has a curator. Bob's new sample lands, and his count waits. Right: Ann can't withdraw it, he can, and his sample stays.
# Control: Ann doesn't try.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
rules; hears ann bob
save ann "UPDATE samples SET mayflies = 14"
clash bob "UPDATE samples SET mayflies = 15; INSERT INTO samples VALUES ('S2', 'A', 3)"
branch=$(waiting); hears ann
if triggered; then exits 1 on ann revert "origin/$branch"; fi
must on bob revert "origin/$branch"; hears bob office
want "the branches that wait" "$(waiting)" ""
want "the mayflies" "$(ask office "SELECT mayflies FROM samples")" "14 3"
