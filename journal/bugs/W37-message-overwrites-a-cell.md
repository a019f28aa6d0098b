# W37: a commit's message overwrote a cell

**Found by** a tester of the page's fixes, a model. Ctrl+S was pressed while an earlier commit was still being made.

**Cause.** Since the fix of W1, the first dialog stays in sight and gives the keys back. Ctrl+S was refused because a dialog existed, so the message went to the grid.

**Fix.** Only a dialog that has the keys stops Ctrl+S, Ctrl+K and Ctrl+Z. The second commit takes its turn after the first.

**Test.** `internal/ui/e2e/message-overwrites-a-cell.test.js`.

**Cost.** None was measured.
