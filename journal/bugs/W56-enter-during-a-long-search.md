# W56: Enter during a long search led to the blank row

**Found by** a tester of the page's fixes, a model. The count for the row that the search then found became a new row.

**Cause.** The first part of a search counted as its result, so Enter did not wait for the rest.

**Fix.** Enter waits for the whole search, and a search that was stopped selects no blank row.

**Test.** `internal/ui/e2e/enter-during-a-long-search.test.js`.

**Cost.** Enter starts an unfinished search again, and the keys after it wait for its end. It was not measured.

The tester's test needed a search of six million rows to take over 150 ms. This one cuts the first answer short itself.
