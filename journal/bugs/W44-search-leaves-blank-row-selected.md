# W44: a count that was typed after a search became a new row

**Found by** a tester of the page's fixes, a model. `Ctrl+F mill Enter Down End 9 Enter` added a row that had only the 9.

**Cause.** The grid selected the blank row at once if its old list was empty, without waiting for the search. It also kept the blank row selected through any new search.

**Fix.** The grid waits for the search before it asks whether the list is empty. Enter in the search box leaves the blank row if the search has found rows.

**Test.** `internal/ui/e2e/search-leaves-blank-row-selected.test.js`.

**Cost.** Not measured.
