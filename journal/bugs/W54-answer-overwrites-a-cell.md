# W54: the answer to a dialog replaced a cell behind it

**Found by** a tester of the page's fixes, a model. After Ctrl+Shift+S and a message, the address that was typed for "Share this survey" replaced the selected cell.

**Cause.** W53's fix left the keys in the grid, but showed the whole dialog, with its boxes, over the cells.

**Fix.** Such a question is a line at the top of the window, with no box. F9 or its button opens the dialog.

**Test.** `internal/ui/e2e/answer-to-a-dialog-overwrites-a-cell.test.js`.

**Cost.** One more key for such a question.

The tester's test typed the address without opening anything, and W53's types a count in the same way. No page can tell those apart, so the test now checks that no box is shown and no cell is covered.
