# W47: a long table forgets the last row's day (open)

**Found by** a tester of the page's fixes, a model. In a table of 400 rows, a row that was added after a look at another view got today's date, and not that of the row added before it.

**Cause.** The tab keeps only the key of the last row that was added, and looks for it among the loaded rows. A new row is seldom on a long table's first page.

**Still open.** The row would have to be read before the first key is acted on. That was not tried, since there was too little time to test it. The blank row shows what will be saved.

**Test.** `internal/ui/e2e/day-forgotten-in-long-table.test.js`. It is marked `todo`.

**Cost.** None, since nothing was changed.
