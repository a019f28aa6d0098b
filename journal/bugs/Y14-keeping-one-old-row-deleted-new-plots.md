# Y14: keeping one old row deleted this year's plots

The tester of a season's work, a model, found it. 0.4.0 did not have it.

**How it showed.** The office copied last year's plots with `INSERT ... SELECT`, and Ben filled them in. Cy deleted one old plot, which Ana had corrected. That plot and all the copies were one tangle, so taking Ana's side deleted this year's plots and their children.

**The cause.** Any row that a query had made since the base counted as a copy of any row that its side had deleted.

**The fix.** A query's rows stand for deleted ones only after a refill. [Signs of a refill](../signs-of-a-refill.md) has the rule.

**Test.** `season/keeping-one-old-row-deletes-this-years-plots`, and `TestRowsThatAQueryOnlyAddsMergeLikeTypedOnes`, which plays 54 histories once with a query and once with typed rows.

**The cost.** A row that is deleted, and brought back from a backup with other values under an unused key, is a new row. If a curator then keeps the old one, the table has both, as it would had the row been typed.
