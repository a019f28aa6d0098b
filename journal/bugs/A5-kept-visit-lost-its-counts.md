# A5: keeping a visit deleted its counts

The tester of the merge, a model, found it.

**How it showed.** Under SQL's default foreign key Bob deleted a visit's counts, and then the visit. The curator kept the visit, and the counts went.

**The cause.** Only what a cascade had taken came back.

**The fix.** It is one of the bugs that [what comes back](../what-comes-back.md) ends. Children that had to go first come back too.

**Tests.** `promises/merge/kept-visit-loses-its-counts`, and `kept.story` in package `merge`.

**The cost.** A count that was deleted for its own sake, just before its visit, comes back. It is named.
