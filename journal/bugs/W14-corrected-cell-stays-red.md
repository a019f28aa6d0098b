# W14: after a restart, a corrected cell showed its old refused value

**Found by** a tester of the page, a model. The bar stayed at "Not saved".

**Cause.** Each refused edit came back with an object of its own for its row, and the grid knew only one of them.

**Fix.** Edits that are read back share one object for each key.

**Test.** In `internal/ui/e2e/unsaved.test.js`, "two refused cells of a row are both corrected after a restart".

**Cost.** None was measured.
