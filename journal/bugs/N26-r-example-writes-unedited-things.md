# N26: the R example wrote things that nobody edited

**Found by** the tester of clients and connectors, a model. Rows of only `NA` were added, and a text was cut at a NUL.

**Cause.** R gives such a row for a condition that is `NA`, and its strings hold no NUL.

**Fix.** The example stops on both, and says what to do.

**Test.** `clients/r-example-adds-empty-rows` and `clients/r-example-cuts-text-at-nul`.

**Cost.** Not measured.
