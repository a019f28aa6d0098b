# R9. A review of many asked the same rows for ever

**Found by** the first pass of testing, a model, in two of 30 long storms.

**How it showed.** Four conflict rows came back after each answer, at times with an `ours` that no turn had.

**Cause.** An answer about a row that later branches touched too was previewed by playing only the turns about that row. But what a rule holds of one branch depends on the branches before it,
whichever rows those touch. So the partial play asked other questions than the full one, and each spent the answers to the other's.

**Fix.** The partial play is deleted. An answer is written straight to its row if no later turn is about it, or if it keeps ours. Any other plays all turns.

**Test.** `review-of-many-asks-the-same-rows-for-ever`.

**Cost.** Such an answer takes as long as opening the review did. That was not measured again.
