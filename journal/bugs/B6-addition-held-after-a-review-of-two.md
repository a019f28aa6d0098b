# B6: an addition was held after a review of two branches

The tester of the core under faults, a model, found it. It was one reason why `lab promises` now and then reported a needless conflict.

**How it showed.** The office typed a count, and two additions waited. The curator took both in one review, so that only additions stood. A third addition was held all the same.

**The cause.** `Book.readDecisions` took every answer of `theirs` to leave out all that ours had. But the second conflict row's `theirs` is our count with their addition, so it left out nothing. The sum of the standing additions then fell short of the count.

**The fix.** An answer of `theirs` leaves nothing out if its conflict row's base is its ours.

**Test.** `record/addition-is-held-after-a-review-of-two`.

**The cost.** None.
