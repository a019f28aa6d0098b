# R102: a site's deletion waited needlessly if the site had an uncommitted sample

**Found by** the tester of the fixes of the merge and the review, a model. It came of the fix of [R96](R96-child-reassigned-in-the-deleting-commit.md), and no release has it.

**How it showed.** Ben entered or relabelled a sample at the ford, and deleted the ford before he committed. His note about the weir clashed, and the ford and its samples waited too.

**Cause.** A child was compared with the committed row under its present key. If there was none, its table was marked as having a reassigned child.

**Fix.** `showsCause` in `repo/cascades.go` follows the working set's moves back to the committed key. A new child that the cascade deletes leaves nothing to lose, and needs no mark.

**What still marks.** A new or relabelled child under `SET NULL` or `SET DEFAULT` stays, with a reference that the commit doesn't explain. After a refill, a restore or a change of the table's key, a child that looks new may be an old one. A child that followed its parent to a new key has another reference. Other deletions of such a commit can wait without need. `merges/deletion-waits-beside-a-clash-after-uncommitted-work-on-its-rows` shows it for `SET NULL`, `SET DEFAULT` and a renumbered parent, and is open. 0.3.0 passes it.

**Tests.** `merges/deletion-of-a-site-with-a-new-sample-waits-beside-a-clash` and `merges/unrelated-deletion-lands-after-work-on-children`.

**Cost.** A cascade looks each child up among the moves once more, which was not measured.
