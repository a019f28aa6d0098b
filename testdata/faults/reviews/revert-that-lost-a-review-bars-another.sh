#!/usr/bin/env bash
# M28. Ben's revert of his 14 waits against Ana's 15, and the curator turns it down with ours. Later the 15 is reverted.
# Right: the 14 can be reverted, as docs/counts.md says. Today it is "already undone". Control: she turns it down with --reject.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, seen INTEGER); INSERT INTO finds VALUES ('mayfly', 12)" ana ben
save ben "UPDATE finds SET seen = 14"; first=$(tip ben); everyone
save ana "UPDATE finds SET seen = 15"; second=$(tip ana)
must on ben revert $first; exits 3 on ben sync; step office sync
if triggered; then exits 3 on office review; must on office resolve --ours; else must on office review --reject $(branches office) -m No; fi
must on office sync -m "Keep 15"
must on office revert $second; given "the cell" "$(ask office "SELECT seen FROM finds")" 14
does office revert $first
want "the cell" "$(ask office "SELECT seen FROM finds")" 12
