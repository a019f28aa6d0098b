# W55: a new column hid a trade of keys

**Found by** a tester of the page's fixes, a model. If one sync traded two keys and added a column, the ford's count was saved in the mill's row.

**Cause.** With other columns the grid drew new rows, and gave them none of the sightings of those that it had shown.

**Fix.** Each row takes the sighting of the one that was shown under its key.

**Test.** `internal/ui/e2e/new-column-hides-a-trade.test.js`.

**Cost.** None known.
