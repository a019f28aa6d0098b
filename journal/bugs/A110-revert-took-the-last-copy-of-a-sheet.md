# A110: a revert took the last copy of a sheet that two people imported

The tester of field stories, a model, found it.

**How it showed.** Ann and Bob imported one sheet under made-up keys, and the curator kept Ann's copy. Ann reverted hers, since Bob had entered it too. No row was left, and nobody was asked.

**The cause.** Under a typed key the two copies become one row with two births. Under made-up keys the answer deletes one copy, and nothing in the other says so.

**The fix.** A revert of an import looks for the twins of its rows among the imports that it did not follow. If such an import has not been reverted and none of its twins is left, the rows are unknown in the base, and so they clash. See [the rule](../reverts-ask-in-either-order.md).

**Tests.** `revert-takes-the-copy-that-the-curator-kept`.

**The cost.** Such a sync waits whole. The revert of an import reads the later imports into its table.
