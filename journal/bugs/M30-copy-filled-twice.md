# M30: a copy that was filled twice lost rows in a review

The tester of the merge's fixes found it. It was a model.

**How it showed.** A rebuild's copy was filled with new keys, emptied and filled again. An answer then lost two sites and doubled a third.

**The cause.** The second filling's moves were chained after the first's, since the copy had no rows by then.

**The fix.** Any earlier move in the copy marks it as untraced (`losesTrack` in `query/copy.go`).

**Tests.** `merges/copy-filled-twice-loses-rows`.

**The cost.** Such a rebuild clashes whole with others' edits.
