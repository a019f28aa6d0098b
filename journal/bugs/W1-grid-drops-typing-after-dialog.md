# W1: the grid dropped all typing after a dialog closed

**Found by** a tester of the page, a model. After Ctrl+S the selection moved and no character arrived. Ten of twenty rows were lost.

**Cause.** When a dialog closes, Chromium gives the focus back to the grid's hidden text box, but not the caret. Keys that were pressed while the commit was still being made went into the dialog's message, and were lost too.

**Fix.** The box sets its caret whenever it gets the focus. The commit's dialog gives the keys back as soon as it is confirmed, and the commit takes its place in the queue of edits, so later typing comes after it.

**Test.** In `internal/ui/e2e/aim.test.js`, the first four tests. `random.test.js` types, pastes, undoes, commits and syncs at random.

**Cost.** Edits that are typed during a commit wait for it. That was not measured.

**Why the tests missed it.** None typed a value over a cell straight after a dialog. They ended there, went to another view, or used the helper `edit`, which opens the cell and sets its whole value. The helper `inGrid` asks only for the focus, which was there. The random test of the grid opened no dialog.
