# W31: "Keep this" under 20 left 40, or no row

**Found by** a tester of the page's fixes, a model. In a review of many, one of the sides had deleted the row.

**Cause.** The fix of W13 looked for a replaced ours only in a cell whose row stood, and in a row that had come or gone.

**Fix.** The card of a deletion compares each column of ours with the row that stands. The card of a cell says so if no row has its key any more.

**Test.** `internal/ui/e2e/card-shows-what-it-wont-give.test.js`.

**Cost.** None was measured.
