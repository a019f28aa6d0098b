# M3: a rebuild that was not traced was merged by key anyway

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** After a rebuild that renumbered its rows, a colleague's edit landed on another row. A column named `count` was enough to lose the trace, and so was a join or a subquery.

**The cause.** A copy that could not be traced left no record, and the merge then believed its keys. The word `count` was taken for an aggregate, and the first table of a join for the one that was copied.

**The fix.** A copy is traced if its rows keep their keys, or if one plain `SELECT` of a committed table fills it (`query/copy.go`). Any other gets a mark in its `Rekeyed`, for which the merge gives up on the table. The mark comes off if every row of the copy equals a committed row in the columns that both have (`query/ddl/untraced.go`), so the usual rebuild through a staging table still merges. Tracing through joins is deleted. A table that is emptied and refilled from a scratch copy is marked too, and the merge gives up on one whose name went to an older table that is not known as its copy.

**Tests.** The four `merges/*rebuild*-misplaces-edit` scripts of M3, `merges/joined-rebuild-makes-a-site-a-sample`, and the stories about rebuilds at the end of `schemas.story`.

**The cost.** An untraced rebuild that also changes values now clashes whole with any change to that table. Checking a marked copy reads both tables once. Not measured.

Rebuilds that 0.3.0 committed have no mark, and are merged as they were.

[refills.md](../refills.md) has since narrowed the clash to the rows that changed, and replaced the mark on a refill.
