#!/usr/bin/env bash
# R2. Ana makes a column NOT NULL, which waits. The office drops that, and Tom keeps it. Meanwhile a unique index on another column lands.
# Right: taking Tom's side leaves the index, which nobody disputes. Control: the index comes after the review.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, ring TEXT, seen INT); INSERT INTO finds VALUES ('mayfly', NULL, 1)" ana tom
index() { lands office "CREATE UNIQUE INDEX rings ON finds (ring)"; }
lands office "UPDATE finds SET seen = NULL"; waits ana "ALTER TABLE finds ALTER seen SET NOT NULL"; everyone
gives 3 office review; finish office ours
gives 3 tom review; finish tom theirs; gives 0 tom commit -m review
gives 0 office sync -m review
trigger && index
gives 3 tom sync
gives 3 office review
finish office theirs; gives 0 office sync -m review
trigger || index
on office schema | grep -q rings || wrong "the index is gone"
