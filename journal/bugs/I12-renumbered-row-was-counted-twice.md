# I12: the list of reviews counted a renumbered row as added and deleted

It was among the known issues of 0.5.0.

**The cause.** The counts came from a diff by key.

**The fix.** They are corrected by the diff by ID, which was read already. Such a row is one changed row.

**Test.** `TestARenumberedRowWaitsAsOneChangedRow`.

**The cost.** None.
