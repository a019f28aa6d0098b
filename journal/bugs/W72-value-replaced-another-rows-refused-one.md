# W72: the mill's count takes the place of the ford's refused one

**Found by** a tester of clients and connectors, a model. After the two have traded keys, a value for the mill is refused as the ford's correction, and the ford's leaves the list. That happens after a reload, or if the cell is reached by a key.

**Cause.** Only a click in the tab that saw the trade tells `takeOver` in `edits.js` that the typing is for another row.

**Fix.** If a row is no longer shown as it was when its value was refused, the page asks the program whether it is the same row. If it may not be, the refused value stays listed, however the cell was reached. The new value is saved only after such a click, as before. Otherwise it is listed too, since it may be a correction for the ford.

**Test.** `internal/ui/e2e/value-after-a-reload-drops-the-refused-one.test.js`.

**Cost.** One more request for such a correction. It was not measured.
