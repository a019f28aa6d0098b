# W43: a pasted row replaced the one that was pasted before a commit

**Found by** a tester of the page's fixes, a model. Two rows were pasted into the blank row with a commit between them, and the table held only the second.

**Cause.** A commit saves the new row and leaves the selection in it. A paste asked only the blank row, which was empty by then, whether it covered an earlier paste.

**Fix.** A paste also asks the edits of a row that was saved half typed, and begins a new row if it covers an earlier paste there.

**Test.** `internal/ui/e2e/paste-overwrites-committed-paste.test.js`.

**Cost.** Not measured.
