# W49: Down moved past the row that a search found

**Found by** the tester of the page's last fixes, a model. If that row was selected already, the value became a new row. 0.3.0 did the same.

**Cause.** The grid kept its selection through a search, unless that was the blank row.

**Fix.** Enter in the search box always starts anew. If stored rows were found, nothing is selected, and Down goes to the first. Otherwise the blank row is selected.

**Test.** `internal/ui/e2e/search-starts-from-old-selection.test.js`.

**Cost.** A value that is typed straight after that Enter has no cell, and is listed as not saved, also if the old selection was found.
