# W47: a long table forgot the last row's day

**Found by** a tester of the page's fixes, a model. In a table of 400 rows, a row that was added after a look at another view got today's date, and not that of the row added before it.

**Cause.** The tab kept only the key of the last row that was added, and looked for it among the loaded rows. A new row is seldom on a long table's first page.

**Fix.** The view reads that row by its key before it draws the others.

**Test.** `internal/ui/e2e/day-forgotten-in-long-table.test.js`.

**Cost.** One more request with each reading of the rows, until a row is added in the view. It was not measured.
