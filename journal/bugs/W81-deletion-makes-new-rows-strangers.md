# W81: after a deletion, corrections and undos for other new rows were refused

**Found by** the tester of the last fixes of the page and SQL, a model. Nothing was lost or misplaced, and each value stayed in the list.

**Cause.** `Departures` was one count for the whole database, so any deletion cast doubt on every uncommitted row. It came with the fix of [W73](W73-value-went-to-another-uncommitted-row.md).

**Fix.** The database's state also has digests of the last 32 keys that rows have left (`internal/repo/departures.go`). A row is doubted only if its own key is among those since it was seen, or if there have been more than that.
A count for each table would not have cured the first test, whose rows are in one table.

**Tests.** `internal/ui/e2e/deletion-makes-new-rows-strangers.test.js`, and `TestAnEditGoesOnlyToTheRowThatWasSeen`.

**Cost.** The state is up to 360 bytes longer from a deletion until the next commit. A row that SQL deletes may take two of the 32 places. After more deletions than those hold, a new row that has changed since it was seen is refused once, as before.
