# A22: a revert's conflict rows named nobody for ours

The tester of the merge, a model, found it.

**The cause.** Only a merge of commits read any history for its authors.

**The fix.** A revert reads the commits since the reverted one, as a merge does those since its base.

**Test.** `merge/conflict-of-a-revert-names-no-author`.

**The cost.** That reading, when a revert clashes.
