# M82: a review of one large tangle took the square of its rows to open

**Found by** the tester of the core, a model. The office moved every sample up by one number, Ben edited one, and Ana's edit of another was held. `review` took 1.3 s of the processor's time for 1,000 rows and 4.6 s for 2,000. 0.3.0 doesn't have it.

**Cause.** Where a side has several authors, its commits are read to find who wrote each conflict. Since afa084ca a change to any row of a tangle counts. For each such row the whole tangle was read from the ledger, and written again with all its members.

**Fix.** The search for authors reads and writes only a conflict's heading (`Ledger.Heading` and `UpdateHeading`). It never needed the members.

**What I rejected.** Assigning each tangle once for a commit would leave the product of the commits and the members.

**Test.** `TestATangleIsNotReadAgainForEachOfItsRows`, which counts allocations.

**Cost.** None.
