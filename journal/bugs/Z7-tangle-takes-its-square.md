# Z7: a large tangle took the square of its rows to answer

**Found by** the tester of size and bad links, a model.

**How it showed.** `resolve --theirs` took over 52 s for 48,000 renumbered sites.

**Cause.** `Open.place` copied its whole queue at each step.

**Fix.** It copies that once.

**Test.** `TestABulkAnswerCostsItsRows`, and its benchmark.

**Cost.** None.
