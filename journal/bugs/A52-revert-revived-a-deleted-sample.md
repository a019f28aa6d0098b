# A52: an offline revert revived a sample that a colleague had deleted

The tester of field stories, a model, found it.

**How it showed.** Ann's deletion of a site landed, and then Cy's deletion of one sample there. Ann reverted hers without having heard of his. Her sync brought his sample back, and exited 0.

**The cause.** The base lacked the row, so the merge saw only a new one.

**The fix.** `markRevived` makes the base unknown for a row that it lacks, that one side has, and that landed work of the other side has deleted. The two then clash, as they do if she has heard first.

**Tests.** `offline-revert-revives-a-colleagues-deleted-sample`.

**The cost.** Such a sync waits whole, since no commit can put an unknown row back. A merge that brings a revert or an answer reads the other side's deleting commits.
