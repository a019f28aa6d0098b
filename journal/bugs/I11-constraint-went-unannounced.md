# I11: `conflicts` didn't say that an answer would drop a constraint

The model of the merge found it.

**How it showed.** `ours` brought back a parent with a NULL, and so dropped a `NOT NULL`. Only `resolve` said so.

**The cause.** `conflicts` named only the rows that would come back.

**The fix.** It names all that each side would do, on standard error. The conflict row itself still doesn't, so `kept-orphan-drops-a-not-null-unshown` still fails.

**Tests.** `conflicts_reach.txt` in package `cli`.

**The cost.** None.
