# Y37: add counted a restored addition twice

The tester of short stories, a model, found it.

**How it showed.** The office restored a table from a side branch, and later merged that. `resolve --add` made 10 + 5 into 20.

**The cause.** A restore counted as a typed number, to which the other side's additions may be added.

**The fix.** `add` leaves a count open if a restore has changed it.

**Test.** `season/add-counts-a-restored-addition-twice`.

**The cost.** A restore doesn't record its source, so `add` also declines after one from an old commit.
