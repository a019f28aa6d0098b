# V18: several notes in the grid were wrong or hidden

**Found by** a tester of the page, a model.

**How it showed.** A new row's `COUNTER` refused `=5` and `+-3`. A refused row showed its photo as JSON, and text in a photo's cell was answered with SQL. "Pasted 2 rows" stayed beside "Nothing was pasted". The note on a cell of the last row lay under the blank row.

**Cause.** Each had its own small oversight.

**Fix.** Each now does what its twin elsewhere in the grid does. A private `BOOLEAN` had been mended before. I left two reports alone, since what they describe is true: joining is a commit, so the first one after it makes two to save, and the survey is named after the folder that the joiner accepted.

**Test.** `small-notes.test.js`.

**Cost.** None.
