# A214: `add` in a revert took a mended slip off again

The tester of field stories, a model, found it.

**How it showed.** Bob mended Ann's +50 by typing the old 10, and added 1. She reverted her slip and answered `add`, which gave -39.

**The cause.** A committed revert counts as setting the count, but an open one counted as only adding.

**The fix.** For `add`, an open revert sets the count too, and is a revert like a committed one. So the answer no longer depends on who synced first.

**Tests.** `add-in-revert-takes-a-mended-slip-off-again`.

**The cost.** To take an addition off a count that was typed since, give a `value`.
