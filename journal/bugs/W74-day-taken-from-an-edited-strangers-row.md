# W74: a new row gets a colleague's day, after a note was typed in their row

**Found by** a tester of clients and connectors, a model. One's own last row waits for review, and the colleague's has its key. The blank row does show the day.

**Cause.** `follow` in `previous.js` takes any saved edit under that key for one of the row that was added last.

**Fix.** The tab keeps each row that it added as it last saved it, and renews that copy only after an edit that was surely of the same row. That also covers a change of the key of the colleague's row, and an undo of a later row.

**Test.** `internal/ui/e2e/day-taken-from-an-edited-strangers-row.test.js`.

**Cost.** A copy of each row that is added in the tab. If the program can't tell that the last row is still one's own, a correction of its day isn't copied to the next.
