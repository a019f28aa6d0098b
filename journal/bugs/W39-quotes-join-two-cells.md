# W39: quotes joined two cells of one pasted row

**Found by** a tester of the page's fixes, a model. The rest of the row was shifted left.

**Cause.** The fix of W3 compared only the number of rows with the spreadsheet's table.

**Fix.** If a tab stands between quotes, the number of cells in that table decides. Without a table, the reading whose rows are equally wide is taken. If that doesn't decide, the paste is refused.

**Test.** `internal/ui/e2e/quotes-join-two-cells.test.js`.

**Cost.** One row of plain text with a tab between quotes is refused.
