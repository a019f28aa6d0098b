# R29: a sync was held for a tangle that it had merged already

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** A decision about a tangle reached `main` by a merge, and not a fast-forward. A laptop that had merged that decision long before was then held in a tangle, though no key had changed since.

**The cause.** A merge's moves start from its first parent. No trail is believed through an answered tangle, so that merge recorded the tangle's rows as replaced, and every later route through it lost them.

**The fix.** If theirs has answered a tangle and ours has not, the merge runs in the other direction, and its moves start from theirs (`worthReversing`).

**Tests.** `reviews/sync-is-held-for-a-tangle-that-it-has-merged`, and `reviews/sync-is-held-for-a-merged-tangle-beside-another-move`. The tester of the first fix, a model, wrote the second, since that fix applied only if ours had moved no row at all.

**The cost.** Such a merge reads all that ours has changed since the base. Not measured.

**Still open.** The needless hold remains where ours has answered a tangle too (`reviews/sync-is-held-for-a-merged-tangle-beside-another-tangle`), or where the decision is not the first sync of a lander's batch. A commit's moves have one start, and they would need one for each table and parent. Nothing is lost there: the row waits for a curator.
