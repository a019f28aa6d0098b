# A111: an offline revert undid a colleague's equal correction

The tester of field stories, a model, found it.

**How it showed.** Ann set every depth to 3 by a slip, and Bob typed 3 for the weir. Her offline revert put the old depth back there. A key that both had corrected went back even if she had heard first.

**The cause.** Only the command `revert` looked for other work in the places that it undoes, and it looked only at cells.

**The fix.** `markReverts` makes the same search when a revert meets the work in a merge, and a corrected key counts as a write. See [the rule](../reverts-ask-in-either-order.md).

**Tests.** `offline-revert-undoes-a-colleagues-correction`, `landed-revert-undoes-a-value-that-was-typed-again` and `revert-undoes-a-key-that-two-corrected`.

**The cost.** Such a sync waits whole, since no commit can put an unknown cell back.
