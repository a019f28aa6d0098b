# Y17: after a key gained a letter, a stale laptop's work could not be merged

The tester of short stories, a model, found it. 0.4.0 did not have it.

**How it showed.** An `INTEGER` key became `TEXT`, and site 2 became 2a. Every merge of an older addition failed with "'2a' does not fit INTEGER".

**The cause.** The search for cancelled counts asks for our moves in their layout, and a key that doesn't convert was an error.

**The fix.** That search passes over such keys. The merge itself works in the merged layout, and so still sees the move.

**Test.** `season/key-with-a-letter-stops-every-merge`.

**The cost.** None.
