# A54: a held addition could not be withdrawn

The tester of field stories, a model, found it.

**How it showed.** Bob's +1 waited against a typed count. `revert origin/BRANCH` refused, and spoke of other rows that clash.

**The cause.** A withdrawal counts as taking away what was added. The search for counts that were emptied and counted again took that +1 and -1 for a change.

**The fix.** That search takes a withdrawal for an ordinary revert, which leaves no trace of the addition.

**Tests.** `held-addition-cannot-be-withdrawn`.

**The cost.** None.
