#!/usr/bin/env bash
# Two curators answer differently about one CHECK. Meanwhile a unique index on another column lands, which nobody disputes.
# Right: taking the second curator's CHECK leaves the index. Today it drops that. Control: the index comes after the review.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, ring TEXT, seen INT); INSERT INTO finds VALUES ('mayfly', NULL, 1)" ana ben tom
few() { echo "ALTER TABLE finds ADD CONSTRAINT few CHECK (seen < $1)"; }
index() { save office "CREATE UNIQUE INDEX rings ON finds (ring)"; }
save office "$(few 50)"; clash ana "$(few 70)"; clash ben "$(few 90)"; everyone
exits 3 on office review $(branches office | grep /ana-); finish office ours
exits 3 on tom review $(branches tom | grep /ben-); finish tom theirs; must on tom commit -m review
must on office sync -m review
triggered && index
exits 3 on tom sync
exits 3 on office review
finish office theirs; must on office sync -m review
triggered || index
on office schema | grep -q rings || wrong "the index is gone"
