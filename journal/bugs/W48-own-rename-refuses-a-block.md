# W48: renaming a row made a corrected paste be refused

**Found by** a tester of the page's fixes, a model. A paste was refused for a slip, one of its rows was renamed in the grid, and the corrected paste was refused for that new name.

**Cause.** The person's own edit of a title was carried to single refused values, but not to those in a refused block.

**Fix.** It is carried to both.

**Test.** `internal/ui/e2e/own-rename-refuses-a-block.test.js`.

**Cost.** Not measured.
