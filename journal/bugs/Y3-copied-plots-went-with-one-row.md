# Y3: a laptop's copied plots went with one deleted row

The tester of a season's work, a model, found it. Ana copied last year's plots, and later deleted an old one that Ben had edited. All her new plots waited, and went when the curator kept Ben's row.

The cause, the fix and the cost are those of [Y14](Y14-keeping-one-old-row-deleted-new-plots.md). The split had a test of its own for a refill, which even the deletion of a query's row passed. It now asks `moves.FindRefills`, as the merge does.

**Test.** `season/copied-plots-go-with-one-deleted-row`.
