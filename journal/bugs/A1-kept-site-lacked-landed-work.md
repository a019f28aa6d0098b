# A1: a kept site came back without the work that had landed on it

The tester of the merge, a model, found it.

**How it showed.** Cy's herons and samples landed, Ann deleted the site, and Bob, who had been away, added a sample. `theirs` brought back the site as Bob knew it.

**The cause.** The row and its children were taken from the side that kept them.

**The fix.** It is one of the bugs that [what comes back](../what-comes-back.md) ends. They are now read from the parent of the deleting commit, and merged with the keeper's.

**Tests.** `promises/merge/kept-site-comes-back-without-landed-work`, and `kept.story` in package `merge`.

**The cost.** Listing or answering a deletion reads the deleter's commits on that table, once for each command.
