# W9: work that waits whole was shown under the wrong person

**Found by** a tester of the page, a model. Review, Rows that wait and Members each named somebody else.

**Cause.** They took the author of the last commit, or of the first row, for that of all.

**Fix.** All three go by each row's author. Reject no longer promises that a part can be rejected.

**Test.** In `internal/ui/e2e/truth.test.js`, "work that waits whole is shown under its author".

**Cost.** Review reads up to 1,000 rows of each branch, and Members all rows of work that waits whole. That was not measured.

**The bar.** Its count of one's own rows went by the last commit too. It now reads the rows if the work that waits whole has several authors, as it did for held rows. `internal/ui/e2e/whose-work.test.js` shows that. It costs `status` a pass over those rows, which was not measured.
