# W81: after a deletion, corrections and undos for other new rows are refused (open)

**Found by** the tester of the last fixes of the page and SQL, a model. Nothing is lost or misplaced, and each value stays in the list.

**Cause.** `Departures` is one count for the whole database, so any deletion casts doubt on every uncommitted row. It came with W73's fix, which we kept, since that bug put a value in another row.

No fix was tried. A count for each table would cure the cases in which the rows are of different tables.

**Test.** `internal/ui/e2e/deletion-makes-new-rows-strangers.test.js`, which is expected to fail.
