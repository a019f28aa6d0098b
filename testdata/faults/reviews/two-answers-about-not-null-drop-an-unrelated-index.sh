#!/usr/bin/env bash
# R2. Ana makes a column NOT NULL, which waits. The office drops that, and Tom keeps it. Meanwhile a unique index on another column lands.
# Right: taking Tom's side leaves the index, which nobody disputes. Control: the index comes after the review.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, ring TEXT, seen INT); INSERT INTO finds VALUES ('mayfly', NULL, 1)" ana tom
index() { save office "CREATE UNIQUE INDEX rings ON finds (ring)"; }
save office "UPDATE finds SET seen = NULL"; clash ana "ALTER TABLE finds ALTER seen SET NOT NULL"; everyone
exits 3 on office review; finish office ours
exits 3 on tom review; finish tom theirs; must on tom commit -m review
must on office sync -m review
triggered && index
exits 3 on tom sync
exits 3 on office review
finish office theirs; must on office sync -m review
triggered || index
on office schema | grep -q rings || wrong "the index is gone"
