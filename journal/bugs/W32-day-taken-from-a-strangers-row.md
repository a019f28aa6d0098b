# W32: a day was copied from an old row or a colleague's

**Found by** a tester of the page's fixes, a model. A day that was passed over became that of a row from 2019, although the column had a default.

**Cause.** The fix of W3 copied from whichever row was listed last.

**Fix.** It is copied from the last row that was added in this tab and still stands. The tab keeps that row's key through a reload. With no such row, the column gets its default.

**Test.** `internal/ui/e2e/day-taken-from-a-strangers-row.test.js`.

**Cost.** After a reload or a visit to another view, nothing is copied unless that row is among those that are loaded. The blank row shows what will be saved.
