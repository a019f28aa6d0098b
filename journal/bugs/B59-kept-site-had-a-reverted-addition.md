# B59: a kept site had an addition that was reverted

The tester of the core under faults, a model, found it.

**How it showed.** Cy added 140, Ben synced, and Cy reverted it. Ana, who had heard of neither, deleted the weir. The office kept it for Ben's 5, and got 155.

**The cause.** Only the row that the deleting commit found was merged in, and that had seen neither commit.

**The fix.** [The rule](../echoes-of-a-deletion.md) merges in Cy's row too. The count is asked about, as if nobody had deleted it, and `add` gives 15.

**Tests.** `kept-site-has-an-addition-that-was-reverted` and `TestAKeptSiteIsAsIfNeverDeletedAcrossSyncs`.

**The cost.** That of the rule.
