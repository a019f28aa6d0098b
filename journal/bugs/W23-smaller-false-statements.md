# W23: smaller false statements in the bar and the history

**Found by** a tester of the page, a model. They were about Undo, Fetch files, a sync after a recovery and a new address.

**Cause.** Each sentence was made from something other than what it spoke of.

**Fix.** Undo counts the reverse of the commit, and its merge is committed as an undoing. Fetch files counts the files that are there afterwards. "Already" is said only if the work was known to be safe before the sync. The refusal of a stick as a new address calls it a carrier.

**Test.** In `internal/ui/e2e/truth.test.js`, the tests of an undoing, of Fetch files and of the survey's own stick.

**Cost.** None was measured.

**A withdrawn value.** A revert on a review branch showed in the cell's past as two more values, though neither ever stood. Those are left out, and the value is marked as withdrawn. `internal/ui/e2e/taken-back.test.js` shows that. The bar also leaves rows of `trail_keys` out of its count of one's own, which `whose-work.test.js` shows.
