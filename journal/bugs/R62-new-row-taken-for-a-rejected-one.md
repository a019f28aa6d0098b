# R62: a new row was taken for a rejected one

The tester of the guards, a model, found it.

**How it showed.** A new row was rejected, and an unrelated one came later. Somebody who had the first from a stick deleted it, and `theirs` deleted the second.

**The cause.** The merge found no commit that had removed the row, and so guessed that it had been typed in again.

**The fix.** Every hold, and the undoing of each rejected commit, counts as a commit that may have removed it.

**Test.** `guards/new-row-is-taken-for-a-rejected-one`.

**The cost.** Not measured.
