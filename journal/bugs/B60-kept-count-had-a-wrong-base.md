# B60: after two deletions, a kept count's conflict row had a wrong base

The tester of the core under faults, a model, found it.

**How it showed.** Ben reverted his 1, unaware of Ana's 20 and Cy's 300. Both of them deleted the weir. The kept count clashed with base 31, and `add` gave 310 for 330.

**The cause.** The second deletion's clash replaced the first's, and its base had the 20 that the first clash had kept out.

**The fix.** A count that clashes already gains the later deletion's change on the deleter's side, and loses its base. `add` refuses it. Keeping the first base would be right in this story, but the deletions may have parted from the keeper at different numbers.

**Tests.** `add-after-a-kept-revert-takes-out-a-landed-addition` and `TestAKeptSiteIsAsIfNeverDeletedAcrossSyncs`.

**The cost.** The curator takes a side there, or types the number.
