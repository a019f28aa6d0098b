# B18: a kept site lost an addition that had waited with a deletion

The tester of the core under faults, a model, found it.

**How it showed.** Ana added 3 and deleted the weir, which waited. Ben synced, and deleted it too. The office kept it for Cy's sample, without her 3.

**The cause.** Her commit is in the history of his, by way of the hold. So the row seemed to have come back after her deletion, and only his counted.

**The fix.** A held deletion takes effect in the commit that writes it again, unless that was turned down or withdrawn. Its base is found as for [A59](A59-kept-site-lost-held-work.md).

**Tests.** `kept-site-loses-an-addition-that-waited-with-a-deletion`.

**The cost.** That of A59.
