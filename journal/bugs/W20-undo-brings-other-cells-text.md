# W20: Ctrl+Z in an opened cell inserted another cell's text

**Found by** a tester of the page, a model. A 7 became 75.

**Cause.** All cells share one text box, and so shared the browser's history of it.

**Fix.** Each text box keeps its own history, which starts anew with each value. The browser's is refused.

**Test.** In `internal/ui/e2e/aim.test.js`, "undo and redo in an opened cell stay in that cell".

**Cost.** None was measured.
