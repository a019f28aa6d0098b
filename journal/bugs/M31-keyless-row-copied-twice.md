# M31: an edit landed on the second copy of a row without a key

The tester of the merge's fixes found it. It was a model.

**How it showed.** A rebuild copied each visit, and then made a blank row for the next year from it. A note on 2026 landed on 2027.

**The cause.** Since the fix of S15, a later statement recorded a move from each source row, even from one that was in the copy already.

**The fix.** A copy that gets one source row in two statements is untraced (`repeatsRows` in `query/copy.go`). Nothing says which of the two is the row.

**Tests.** `merges/keyless-row-copied-twice-misplaces-edit`, and a story that batches of different rows are still followed.

**The cost.** Such a rebuild clashes whole, where 0.3.0 chose the first copy.
