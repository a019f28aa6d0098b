# A141: equal additions to a REAL counted once

The tester of field stories, a model, gave the lead.

**How it showed.** Ann and Bob each added 1.5 to 10 hours. The survey had 11.5, with no conflict row.

**The cause.** Additions were recorded only for whole numbers, so the merge saw one change that both had made.

**The fix.** A commit also names the cells of a `REAL` or a `DECIMAL` that it added to. Equal numbers there clash if both sides did so.

**Test.** `equal-additions-to-a-real-count-once`.

**The cost.** Such a commit stores one more entry for each cell. Two people who apply one correction by a subtraction are now asked, as they are for an `INTEGER`.
