# Z10: the manual said that `resolve --theirs` lets each branch overwrite the last

The tester of size, a model, found it.

**How it showed.** With five branches on one cell, it settled one and asked about four again.

**The cause.** The sentence was wrong. The paragraph around it, and the contract of `Resolve`, say that decisions which differ over one cell ask again.

**The fix.** The program stays, and the sentence went. Branches are merged in the order of their names, so the other rule would pick one of five counts by its author's name. The manual now says how to end with one branch's value in one step.

**Tests.** `theirs-settles-one-branch-at-a-time`.

**The cost.** None.
