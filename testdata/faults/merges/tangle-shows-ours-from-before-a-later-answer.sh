#!/usr/bin/env bash
# In a review of many, ours is what the tables hold now, and an answer gives what its row shows. Ana's swap is a tangle.
# The office first takes Ben's note in one of those rows. The tangle must then show that note as ours.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL)" ana ben
send office "UPDATE sites SET note = 'office' WHERE id = 1"
edit ana "UPDATE sites SET id = id + 10; UPDATE sites SET id = 13 - id"; clashing ana sync
edit ben "UPDATE sites SET note = 'ben' WHERE id = 1"; clashing ben sync
must on office sync; clashing office review
quiet office resolve "$(pick --theirs --ours)" --where "kind = 'cell'"
shown=$(ask office "SELECT ours ->> '\$.sites[0].note' FROM trail_conflicts WHERE kind = 'tangle'")
try office resolve --ours --where "kind = 'tangle'"
gives office "SELECT note FROM sites WHERE id = 1" "$shown"
