# W33: a second search misplaced the first one's value

**Found by** a tester of the page's fixes, a model. In a slow table, two counts landed in a third site and in a new row.

**Cause.** Typing a search stopped the reading that earlier keys were waiting for, so they ran on the old list.

**Fix.** A new search stops no reading while keys wait.

**Test.** `internal/ui/e2e/second-search-misplaces-values.test.js`.

**Cost.** After Enter in a slow search, the next search waits for it, unless Stop is pressed. That was not measured.
