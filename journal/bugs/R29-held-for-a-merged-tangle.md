# R29: a sync was held for a tangle that it had merged already

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** A decision about a tangle reached `main` by a merge, and not a fast-forward. A laptop that had merged that decision long before was then held in a tangle, though no key had changed since.

**The cause.** A merge's moves start from its first parent. No trail is believed through an answered tangle, so that merge recorded the tangle's rows as replaced, and every later route through it lost them.

**The fix.** If theirs has answered a tangle and ours has not, the merge runs in the other direction, and its moves start from theirs (`worthReversing`).

**Tests.** `reviews/sync-is-held-for-a-tangle-that-it-has-merged`, and `reviews/sync-is-held-for-a-merged-tangle-beside-another-move`. The tester of the first fix, a model, wrote the second, since that fix applied only if ours had moved no row at all.

**The cost.** Such a merge reads all that ours has changed since the base. Not measured.

**The other cases.** That left the hold where ours had answered a tangle too, or where the decision was not the first sync of a lander's batch. A commit's moves have one start, so no direction serves both.
The later merge now asks whether any of a side's own commits has moved a row of the tangle's table. If none has, it passes over the moves that merges only repeated (`skipIdleMoves`).
The tests are `reviews/sync-is-held-for-a-merged-tangle-beside-another-tangle`, and seed 1302 of `TestChosenMovesKeepEachRowOnce`. The tester's script for the batch passes too, but isn't kept, since its set-up depends on timing.

The hold remains if that side has also moved another row of the same table, or has a split, or if the table's key holds a reference. Nothing is lost there: the row waits for a curator.

`reviews/sync-is-held-for-a-merged-tangle-beside-a-tangle-in-its-table` shows that, and is expected to fail.
