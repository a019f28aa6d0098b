#!/usr/bin/env bash
# Two curators answer differently about one CHECK. Meanwhile a unique index on another column lands, which nobody disputes.
# Right: taking the second curator's CHECK leaves the index. Today it drops that. Control: the index comes after the review.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, ring TEXT, seen INT); INSERT INTO finds VALUES ('mayfly', NULL, 1)" ana ben tom
few() { echo "ALTER TABLE finds ADD CONSTRAINT few CHECK (seen < $1)"; }
index() { lands office "CREATE UNIQUE INDEX rings ON finds (ring)"; }
lands office "$(few 50)"; waits ana "$(few 70)"; waits ben "$(few 90)"; everyone
gives 3 office review $(branches office | grep /ana-); finish office ours
gives 3 tom review $(branches tom | grep /ben-); finish tom theirs; gives 0 tom commit -m review
gives 0 office sync -m review
trigger && index
gives 3 tom sync
gives 3 office review
finish office theirs; gives 0 office sync -m review
trigger || index
on office schema | grep -q rings || wrong "the index is gone"
