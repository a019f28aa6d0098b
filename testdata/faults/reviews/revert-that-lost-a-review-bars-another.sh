#!/usr/bin/env bash
# M28. Ben's revert of his 14 waits against Ana's 15, and the curator turns it down with ours. Later the 15 is reverted.
# Right: the 14 can be reverted, as docs/counts.md says. Today it is "already undone". Control: she turns it down with --reject.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, seen INTEGER); INSERT INTO finds VALUES ('mayfly', 12)" ana ben
lands ben "UPDATE finds SET seen = 14"; first=$(tip ben); everyone
lands ana "UPDATE finds SET seen = 15"; second=$(tip ana)
gives 0 ben revert $first; gives 3 ben sync; step office sync
if trigger; then gives 3 office review; gives 0 office resolve --ours; else gives 0 office review --reject $(branches office) -m No; fi
gives 0 office sync -m "Keep 15"
gives 0 office revert $second; given "the cell" "$(ask office "SELECT seen FROM finds")" 14
must office revert $first
want "the cell" "$(ask office "SELECT seen FROM finds")" 12
