# Y9: withdrawing a held row deleted the 600 that had landed

The tester of a season's work, a model, found it.

**The cause.** The only way to withdraw a row was to revert its whole commit, as the manual advised.

**The fix.** `revert` takes the review branch itself, and withdraws just what waits there. Only its authors or a curator may do that.

**Test.** `season/withdrawing-a-held-row-deletes-those-that-landed`.

**The cost.** None.
