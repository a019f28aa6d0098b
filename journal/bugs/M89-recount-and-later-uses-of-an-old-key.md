# M89. A recount clashes with later uses of a key that its row has left

**Found by** the tester of the fixes of the merge and the review, a model. 78e65239 brought it in, so 0.3.0 does not have it. It is open.

**How it shows.** Bob adds 1 to the weir and takes it off again. The office renumbers the weir, and later uses its old key for two other sites in turn. Bob's sync waits with a tangle. No value is wrong.

**Cause.** `judgeUntouched` (`merge/counts/cancelled.go`) asks whether each key on the row's path was ever used again, also after the row had left it.

**No fix was tried.** A side's reused keys are one set with no order, which `tracker.misleads` in `moves/row.go` reads in the same way. A cure needs the commit of each use. To ask only about the last key would undo the fix of [M77](M77-renumbered-new-row-with-an-equal-count.md).
