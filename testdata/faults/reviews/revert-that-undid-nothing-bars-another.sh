#!/usr/bin/env bash
# M28. Ben reverts his 14, which clashes with a later 15, and takes ours: so that revert undoes nothing. Once the 15 is reverted, the
# cell has his 14 again. Right: he can now revert the 14. Today he is told that it is "already undone". Control: he aborts his first try.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, seen INTEGER); INSERT INTO finds VALUES ('mayfly', 12)" ben
save ben "UPDATE finds SET seen = 14"; first=$(tip ben)
save ben "UPDATE finds SET seen = 15"; second=$(tip ben)
exits 3 on ben revert $first
if triggered; then must on ben resolve --ours; must on ben commit -m "Keep 15"; else must on ben merge --abort; fi
must on ben revert $second; given "the cell" "$(ask ben "SELECT seen FROM finds")" 14
does ben revert $first
want "the cell" "$(ask ben "SELECT seen FROM finds")" 12
