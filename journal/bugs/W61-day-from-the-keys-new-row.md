# W61: a new row got the day of a colleague's row

**Found by** a tester of the page's fixes, a model. Ana's last row waited for review, and Ben's had its key.

**Cause.** W47's fix found the last row by its key alone.

**Fix.** The tab keeps that row's cells and sighting. If the key's row is not surely the same, the day comes from those cells.

**Test.** `internal/ui/e2e/day-taken-from-the-keys-new-row.test.js`.

**Cost.** One more request with each reading of the rows, once a row has been added in the tab. It was not measured.
