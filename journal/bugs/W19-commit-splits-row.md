# W19: Ctrl+S in mid-row split the row in two

**Found by** a tester of the page, a model. The rest of the row was typed into a new one.

**Cause.** The half row was added, and the selection stayed in the blank row.

**Fix.** The selection stays in the row that was added, and Enter leads from there to the blank row. To leave the half row out of the commit was the other choice, but somebody who types a last row and presses Ctrl+S means to commit it.

**Test.** In `internal/ui/e2e/aim.test.js`, "a commit in mid-row leaves one row".

**Cost.** None was measured.
