# W18: on the last page, old rows appeared below new ones

**Found by** a tester of the page, a model. A correction of the row that was just typed changed an old row.

**Cause.** The last page was read backwards from the end. As it grew, it found earlier rows, which were taken for new ones and put at the foot. A colleague's new row came between the last typed row and the blank one in the same way.

**Fix.** From the first edit on, a page is read forwards from its first row. While somebody adds rows, others' rows come in above theirs.

**Test.** In `internal/ui/e2e/aim.test.js`, "on the last page, the row above the blank one is the one that was just typed".

**Cost.** None was measured.
