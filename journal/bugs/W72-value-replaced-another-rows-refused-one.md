# W72: the mill's count takes the place of the ford's refused one (open)

**Found by** a tester of clients and connectors, a model. After the two have traded keys, a value for the mill is refused as the ford's correction, and the ford's leaves the list. That happens after a reload, or if the cell is reached by a key.

**Cause.** Only a click in the tab that saw the trade tells `takeOver` in `edits.js` that the typing is for another row.

**Still open.** No fix was tried, for lack of time. `internal/ui/e2e/open.test.js` shows it.
