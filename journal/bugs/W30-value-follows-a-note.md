# W30: a count followed a note to the next plot

**Found by** a tester of the page's fixes, a model. A colleague moved a note from plot 2 to plot 3, and the count for plot 2 was stored in plot 3.

**Cause.** The fix of W3 took any title that went to another key for a change of key. A title is often a note or a day.

**Fix.** The grid followed only a column called `name`, until [W42](W42-value-follows-a-name.md) ended that too. Comparing the other cells too was considered and dropped: if they are blank, a moved note and a trade of keys leave the same table.

**Test.** `internal/ui/e2e/value-follows-a-note.test.js`.

**Cost.** This undoes a part of the fix of W3. Without a column called `name`, a row is known by its key, as in 0.3.0. A value that is half typed when its row's title changes is still refused.

A trade of keys is now noticed from the recorded moves, whatever the columns are called. See [W3](W3-values-land-elsewhere.md).
