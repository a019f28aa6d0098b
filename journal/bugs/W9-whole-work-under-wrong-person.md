# W9: work that waits whole was shown under the wrong person

**Found by** a tester of the page, a model. Review, Rows that wait and Members each named somebody else.

**Cause.** They took the author of the last commit, or of the first row, for that of all.

**Fix.** All three go by each row's author. Reject no longer promises that a part can be rejected.

**Test.** In `internal/ui/e2e/truth.test.js`, "work that waits whole is shown under its author".

**Cost.** Review reads up to 1,000 rows of each branch, and Members all rows of work that waits whole. That was not measured.

**Still open.** The bar's count of one's own rows still goes by the last commit for such work. See [W8](W8-bar-is-false-in-a-crew.md).
