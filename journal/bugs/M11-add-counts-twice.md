# M11: `resolve --add` counted twice

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** Both sides corrected a species by deleting and inserting, and `add` made 30 into 60. In a revert of rejected work it took off a count that had never landed.

**The cause.** Two inserts of one key were always taken for two sightings. And a rejection leaves out the commit that writes held rows again, so the check missed that the hold had left out the reverted commit.

**The fix.** `add` leaves a row open if both sides deleted one whose key differs in a single column. It also leaves a count open where a hold that still stands has left out a commit of the base.

**Tests.** `merges/add-doubles-a-row-that-both-typed-again`, `merges/add-takes-a-rejected-count-off-twice`, and a story in which the retyped numbers differ.

**The cost.** Under a key of one column, any row that both deleted keeps `add` from the rows that both inserted in that table. A `value` settles those.
