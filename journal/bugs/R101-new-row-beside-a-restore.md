# R101: a restore of another table undid the fix of R89

**Found by** the tester of the fixes of the merge and the review, a model. 0.3.0 has it too.

**How it showed.** Ben's deletion of the weir was rejected. Cy had it from a stick, and gave the key to the spring, with a sample, in a commit that also restored another table. The review asked cell by cell, and `ours` left the spring's sample at the weir.

**Cause.** `moves/spared.go` took any row that a reverting or restoring commit inserted for the old one, brought back.

**Fix.** It is the old row only if it also equals the one that was deleted. Otherwise the two are a tangle.

**What I rejected.** Recording which tables went back would miss a restore of all tables, and a revert of other work.

**Tests.** `reviews/new-row-beside-a-restore-is-taken-for-a-spared-one`, and `reviews/new-row-is-kept-apart-however-the-deletion-was-turned-down` for a revert.

**Cost.** If Cy restores an older version of the weir, or edits it in the commit that brings it back, the review asks about a tangle and not about cells.
