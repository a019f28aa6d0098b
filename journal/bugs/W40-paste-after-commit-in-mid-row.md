# W40: the next row overwrote a pasted cell

**Found by** a tester of the page's fixes, a model. After Ctrl+S in mid-row, the rest of the row was pasted, and Enter stayed in that row.

**Cause.** The paste selected its block, which forgot that the row was a new one.

**Fix.** In such a row a paste of one row leaves the selection as it is, as it does in the blank row.

**Test.** `internal/ui/e2e/paste-after-commit-in-mid-row.test.js`.

**Cost.** None was measured.
