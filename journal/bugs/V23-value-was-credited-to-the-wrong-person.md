# V23: a decided value was credited to somebody who never wrote it

A tester of the page, a model, found it.

**How it showed.** After the base was kept against Ben's value, the next card called it Ben's.

**The cause.** Authors were read from the branches' commits alone.

**The fix.** Where an earlier answer gave the base, a sum or a typed value, ours has no author.

**Tests.** `cards.test.js`.

**The cost.** One more pass over the conflicts each time that the turns are played.
