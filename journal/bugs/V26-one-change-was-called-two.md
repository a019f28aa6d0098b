# V26: a change to a row that was just kept was called "Both changed this cell"

A tester of the page, a model, found it.

**How it showed.** After Ben's row was kept, Cy's edit of another cell had no value on two sides.

**The cause.** An answer closes its row, so that later work asks. The card had the words of a true clash.

**The fix.** It still asks, and says why.

**Tests.** `cards.test.js`.

**The cost.** None.
