# A3: withdrawing my copy of a sheet deleted a colleague's rows

The tester of the merge, a model, found it.

**How it showed.** Ann and Bob entered one sheet, and the equal rows became one. Ann reverted her commit, and the sheet left the survey.

**The cause.** A row that had only gained Bob's birth counted as unchanged, so the deletion went through.

**The fix.** A gained birth clashes with a deletion or a new key that didn't know of it. See [who else wrote](../who-else-wrote.md).

**Test.** `merge/withdrawing-my-copy-deletes-a-colleagues-rows`. Its counts now clash before the revert (A9), so `TestARevertAsksWhereverOtherWorkWrote` plays it with text.

**The cost.** One more question when the same row was entered twice and is then deleted.
