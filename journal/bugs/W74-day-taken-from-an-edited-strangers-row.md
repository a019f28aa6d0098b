# W74: a new row gets a colleague's day, after a note was typed in their row (open)

**Found by** a tester of clients and connectors, a model. One's own last row waits for review, and the colleague's has its key. The blank row does show the day.

**Cause.** `follow` in `previous.js` takes any saved edit under that key for one of the row that was added last.

**Still open.** No fix was tried, for lack of time. `internal/ui/e2e/open.test.js` shows it.
