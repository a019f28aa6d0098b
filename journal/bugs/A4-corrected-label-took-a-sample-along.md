# A4: a corrected label took a colleague's sample along

The tester of the merge, a model, found it. Ann typed S2 for S9, and Bob entered the real S2 with equal cells. Her correction then moved the one row that they had become.

The cause, the fix and the cost are those of [A3](A3-withdrawn-copy-deleted-a-colleagues-rows.md). The answer `both` gives two samples.

**Test.** `merge/corrected-label-takes-a-colleagues-sample-along`, and `TestADeletionOrANewKeyClashesWithAnInsertThatJoinedTheRow`.
