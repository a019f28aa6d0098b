# I6: a tangle's `ours` lacked a row that had come back

A model found it by reading the code. A first story, in which the row kept its first key, did not show it.

**How it showed.** In a review of three branches, one deleted a row, the next had it in a tangle, and an answer for the third brought it back. The tangle's `ours` lacked it, though `ours` kept it.

**The cause.** The row was sought only under its first key and the key that theirs had for it.

**The fix.** It is also sought among the rows that differ from theirs, which covers every other key. Comparing with the tables before the review was tried first, and missed a key that those had already.

**Tests.** Three stories in `shown.story`.

**The cost.** After an answer, listing such a conflict row compares its table with that branch's, once.
