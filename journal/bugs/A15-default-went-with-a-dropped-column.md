# A15: a value that equalled the default went with its dropped column

The tester of the merge, a model, found it.

**How it showed.** In a change of unit, Bob's jar of 1 litre landed with no volume, since 1 was the default.

**The cause.** A new row's default never counted as written.

**The fix.** It counts if the dropping side has added a column. The split had a second copy of the guess, and would have let such a row land beside one that waits.

**Tests.** `promises/merge/value-equal-to-the-default-goes-with-a-dropped-column`, and `namesakes.story` in package `merge`.

**The cost.** If one side drops a column with a default and adds an unrelated one, the other's new rows wait.
