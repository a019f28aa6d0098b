# W21: a second paste into the blank row dropped the first

**Found by** a tester of the page, a model. So did a second photo.

**Cause.** One pasted row only fills the blank row, and the next filled it again.

**Fix.** A paste that would cover pasted cells adds their row first.

**Test.** In `internal/ui/e2e/unsaved.test.js`, "rows and photos that are put into the blank row one after another are all added".

**Cost.** None was measured.
