# B20: a kept site lost an addition that arrived after a pull

The tester of the core under faults, a model, found it.

**How it showed.** Ana added 3, deleted the weir, and pulled Ben's deletion of it. The office kept the weir. Her sync exited 0, and neither her addition nor her deletion counted.

**The cause.** The base was Ben's deletion, so her side seemed unchanged.

**The fix.** That of [A52](A52-revert-revived-a-deleted-sample.md), which holds for either side. Her work waits, as it does without the pull.

**Tests.** `kept-site-loses-an-addition-that-arrives-after-a-pull`.

**The cost.** That of A52.
