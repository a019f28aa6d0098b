# M46: additions clash if their commit also changes the table's key

The second tester of the merge's fixes found it. It was a model.

**This is open.** Nothing is lost: the count waits for a curator.

**How it shows.** `merges/addition-beside-a-new-key-clashes` and `merges/addition-before-a-new-key-clashes`.

**The cause.** An amount doesn't say under which key it was noted, so `confirmColumn` marks both readings as set.

No fix was tried, since guessing between the readings could sum a count that was typed. The amounts would have to be moved to their new keys when the key changes.
