# W44: a count that was typed after a search became a new row (partly open)

**Found by** a tester of the page's fixes, a model. `Ctrl+F mill Enter Down End 9 Enter` added a row that had only the 9.

**Cause.** The grid selected the blank row at once if its old list was empty, without waiting for the search. It also keeps the blank row selected through any new search.

**Fix.** The grid waits for the search before it asks whether the list is empty.

**Still open.** If the blank row is selected before a search, as after a row was added or a search found nothing, it stays selected. No fix was tried, since there was too little time to test one.

**Test.** `internal/ui/e2e/search-leaves-blank-row-selected.test.js`. Its two open cases are marked `todo`.

**Cost.** Not measured.
