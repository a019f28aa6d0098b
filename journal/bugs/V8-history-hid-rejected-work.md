# V8: the history showed rejected and waiting work as landed

A tester of the page, a model, found it.

**How it showed.** `log` marked such a commit, and the page didn't. Its Undo promised to change rows that had never landed.

**The cause.** The page never asked for a commit's standing.

**The fix.** An opened commit says so, and so does its Undo. The list marks such commits too.

**Tests.** `cards.test.js`.

**The cost.** One more request for each list that is drawn.
