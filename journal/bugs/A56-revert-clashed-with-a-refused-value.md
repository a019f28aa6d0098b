# A56: a revert clashed with a value that was turned down

The tester of field stories, a model, found it.

**How it showed.** Bob's name for a site waited, and the curator kept Ann's. Her revert of it then asked, with no base. So it did if Bob had withdrawn his.

**The cause.** Once a hold was settled, its edits counted as having landed, whatever the answer was.

**The fix.** An edit that was held counts only if the row has one of its values.

**Tests.** `revert-clashes-with-a-value-that-was-turned-down`.

**The cost.** A revert no longer asks before it undoes a value that a curator chose over another, as in 0.5.0.
