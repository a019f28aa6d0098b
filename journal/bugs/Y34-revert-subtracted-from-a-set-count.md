# Y34: a revert subtracted from a count that somebody had set

The tester of short stories, a model, found it.

**How it showed.** Ana added 5 to 10, Ben typed 15, and the curator took his. Her revert made it 10.

**The cause.** The answer changed no number, so the revert saw nothing since her commit.

**The fix.** An answer that left the reverted commit out has set the count, and the two clash.

**Test.** `season/revert-subtracts-from-a-count-that-was-set`.

**The cost.** None.
