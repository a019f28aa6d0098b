#!/usr/bin/env bash
# M28. Two laptops revert one commit, and one of those reverts is reverted, which brings the value back.
# Right: the commit can be reverted again. Control: only one laptop reverts it.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, seen INTEGER); INSERT INTO finds VALUES ('mayfly', 12)" ana ben
save ben "UPDATE finds SET seen = 14"; first=$(tip ben); everyone
triggered && must on ana revert $first
must on ben revert $first; undoing=$(tip ben); must on ana sync; must on ben sync
must on ben revert $undoing; given "the cell" "$(ask ben "SELECT seen FROM finds")" 14
does ben revert $first
want "the cell" "$(ask ben "SELECT seen FROM finds")" 12
