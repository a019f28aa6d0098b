# W64: Ctrl+Z put a sample under another site, after the sites had traded keys

**Found by** a tester of clients and connectors, a model. A redo, a paste and Ctrl+D did the same.

**Cause.** Those edits carried a reference's key alone.

**Fix.** An edit's outcome says which rows its row referred to before, and the undo is checked against them. The tab keeps the parents of the block that it copied last, and gives them to a paste of that block.

**Test.** `internal/ui/e2e/undone-reference-goes-to-the-keys-new-parent.test.js`.

**Cost.** Each edit looks up its row's parents twice. That was not measured.

**What is not checked.** A key that is typed before its list has come, pasted from elsewhere, put back from a cell's past, or copied from a row that the grid had not loaded. No parent was shown for it, so it stands for the row that has it when it is saved.
