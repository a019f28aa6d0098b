# W77: samples that were typed in the weir's list went under the ford

**Found by** a tester of the page's fixes, a model. A sync had traded the two sites' keys.

**Cause.** Three ways to give a reference kept its key and not its row: a filter, Ctrl+Enter in a block, and a paste into an open cell. A filter also knew its column only by name.

**Fix.** The last two pass the row on. A filter fills in the column and the row that it stood for when the person last clicked in the grid, so a new row is refused if that row has lost its key.

**Test.** `internal/ui/e2e/filter-and-block-follow-the-key.test.js`.

**Cost.** After a filter's row is renamed, new rows are refused until a cell is clicked.
