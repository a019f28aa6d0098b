# A81: a commit with a held addition could not be reverted

The tester of field stories, a model, found it with [A54](A54-held-addition-could-not-be-withdrawn.md), whose fix left it.

**How it showed.** Bob's commit added 1 at two sites, and one addition waited against a typed count. `revert` refused that commit.

**The cause.** The commit that writes held rows again counted every addition behind it, even one that a later commit had reverted.

**The fix.** It leaves those out.

**Tests.** `commit-with-a-held-addition-cannot-be-reverted`.

**The cost.** None.
