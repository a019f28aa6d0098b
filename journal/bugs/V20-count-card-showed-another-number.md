# V20: a count's card showed another number than it stored

A tester of the page, a model, found it.

**How it showed.** After +4 by hand, the button under 153 stored 157.

**The cause.** The answer carried the addition, and the listing didn't.

**The fix.** The listing carries it too, by the same function, in SQL as well.

**Tests.** `cards.test.js`.

**The cost.** None.
