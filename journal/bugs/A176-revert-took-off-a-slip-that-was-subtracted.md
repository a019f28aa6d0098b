# A176: a revert took off a slip that had been subtracted

The tester of reverts, a model, found it.

**How it showed.** Ann added 140 to 10, and subtracted 140. The office heard of both and reverted the first, which gave -130.

**The cause.** A revert was added up with whatever additions followed its commit, of either sign. The same two commits clashed if the revert was made before the subtraction was heard of.

**The fix.** The revert of an addition clashes if any later subtraction stands, since subtracting 126 corrects a 140 that should have been 14. The revert of a subtraction clashes only if one later addition, or their sum, has just its amount, since additions are everyday work. `add` refuses such a clash, as in [A116](A116-add-took-a-reverted-slip-off-twice.md). Only [work that had heard of the slip](A261-A262-revert-clashed-with-unaware-work.md) counts.

**What is left.** A commit records one sum for a cell, so a subtraction hides behind a larger addition in the same commit. An addition that makes up for only part of a subtraction looks like any other.

**Tests.** `revert-takes-off-a-slip-that-was-subtracted`, `TestRevertOfASubtractionAsksOnlyIfItsAmountWasAddedAgain` and `TestRevertedSubtractionIsNotInTheWayOfARevert`. One case of `TestRevertTakesAwayJustWhatItsCommitAdded` demanded the silent sum after a subtraction, and now demands the clash.

**The cost.** A subtraction that has nothing to do with the reverted addition needs a `value`.
