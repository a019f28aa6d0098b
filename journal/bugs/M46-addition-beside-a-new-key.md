# M46: additions clashed if their commit also changed the table's key

The second tester of the merge's fixes found it. It was a model.

**How it showed.** The count waited for a curator, though both sides had only added.

**The cause.** An amount doesn't say under which key it was noted, so `confirmColumn` marked both readings as set.

**The fix.** A statement that changes a table's key moves the amounts to their rows' new keys (`counts.Rekey`). Both readings are now marked only for an amount that its row's change doesn't confirm, which can still happen if an answer changes the key in an open merge.

**Tests.** `merges/addition-beside-a-new-key-clashes`, `merges/addition-before-a-new-key-clashes`, and the last four stories of `counts.story`.

**The cost.** Such a statement reads each row with an uncommitted addition. Not measured.
