# A116: `add` took a reverted slip off twice

The tester of field stories, a model, found it.

**How it showed.** Ann added 140 to 10. The office reverted that while she subtracted 140, and `resolve --add` gave -130.

**The cause.** `add` refused only if both sides had set the count.

**The fix.** It also refuses if a revert on one side changed the count, and the other side has subtracted or has come to the same number. A `revert` that is made after the subtraction has been heard still takes off what the commit added, as the manual says: its author has the count in sight.

**Tests.** `add-takes-a-reverted-slip-off-twice`.

**The cost.** A subtraction that has nothing to do with the revert needs a `value`.
