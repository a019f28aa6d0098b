# W78: a value was refused for a column that two people added

**Found by** a tester of the page's fixes, a model. It was a regression from [W71](W71-value-went-to-the-names-new-column.md). The value stayed in the list, and had to be typed again.

**Cause.** The merged column keeps one of the two IDs, and the page knows a column by its ID.

**Fix.** If a column has gone, the program looks for the commit that lost it (`internal/repo/inspect/joined_column.go`). If that is a merge without answers, whose other side never had the column, the column of that name and type takes its place.
The grid asks the same when it reads the rows again, so that typing goes on down the column.

**What would not do.** The name alone can't tell this from a column that was dropped and made anew, where W71 asks for a refusal. Following only the edits on their way left the grid without a selected cell after the sync.

**Test.** `internal/ui/e2e/column-that-both-added.test.js`.

**Cost.** A value for a column that has gone reads up to 5,000 commits before it is refused. A column that was never committed is not followed.
