# A12: one duplicate under a new key cost all of a laptop's rows

The tester of the merge, a model, found it.

**How it showed.** A table got its first key. One of Bob's rows had an old row's key, so the table clashed whole, and `ours` dropped all his rows unnamed.

**The cause.** The conversion to the new key gave up at the first collision.

**The fix.** It leaves such a row out, and gives it a conflict row with the row that has its key. It still gives up if three rows want one key, if the table had a key before, or if Bob altered it too. The losing side's rows are then named.

**Tests.** `one-duplicate-under-a-new-key-costs-all-new-rows`, and `losers.story` in package `merge`.

**The cost.** None.
