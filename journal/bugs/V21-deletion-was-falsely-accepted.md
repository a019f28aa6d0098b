# V21: a deletion that never happened was recorded as accepted

A tester of the page, a model, found it.

**How it showed.** The curator accepted the deletion of 290 counts, and turned down that of their site. The counts stayed, and were called accepted.

**The cause.** The answer was logged whatever was left of its work.

**The fix.** A hold of which nothing is left is logged as turned down. Refusing the second answer was considered, but `ours` must end a merge.

**Tests.** `deletion-that-never-happened-is-called-accepted`.

**The cost.** One more trial split for each such hold.
