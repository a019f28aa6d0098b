#!/usr/bin/env bash
# M28. A commit is reverted, and a restore brings its value back. Right: it can be reverted again. Control: the revert is reverted.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, seen INTEGER); INSERT INTO finds VALUES ('mayfly', 12)" ben
save ben "UPDATE finds SET seen = 14"; first=$(tip ben)
must on ben revert $first
if triggered; then must on ben restore --from $first finds; must on ben commit -m "It was 14"; else must on ben revert $(tip ben); fi
given "the cell" "$(ask ben "SELECT seen FROM finds")" 14
does ben revert $first
want "the cell" "$(ask ben "SELECT seen FROM finds")" 12
