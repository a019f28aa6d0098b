# Y35: reverting the copy that lost deleted the one that was kept

The tester of short stories, a model, found it. Two people entered one count, and the curator kept Ben's. Ana's revert deleted it, since the row had both births.

The fix of [A3](A3-withdrawn-copy-deleted-a-colleagues-rows.md) asks there.

**Test.** `season/revert-of-the-losing-copy-deletes-the-winner`.
