# A20: a large tangle hid the rows that differed

The tester of the merge, a model, found it.

**How it showed.** Bob's herons at site 1700 were not among the 1,000 rows that the tangle showed.

**The cause.** It showed the first rows by key.

**The fix.** It is one of the bugs that [nothing goes unshown](../nothing-goes-unshown.md) ends. Those that both sides changed come first, and then the side's own changes. An answer names any others that it overrules.

**Tests.** `large-tangle-hides-the-rows-that-differ`.

**The cost.** None.
