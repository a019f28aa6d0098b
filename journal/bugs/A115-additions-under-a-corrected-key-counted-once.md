# A115: two additions to an INTEGER counted once under a corrected key

The tester of field stories, a model, found it.

**How it showed.** Ann and Bob each added 1 to 10, and corrected the row's key in the same commit. The survey had 11.

**The cause.** The addition was noted under the old key. The commit found no row there, and so recorded nothing.

**The fix.** `counts.Confirm` follows such a row by its ID, and records under its new key that the count was added to and set.

**Tests.** `two-additions-under-one-corrected-key-count-once`.

**The cost.** A commit reads its table's changes once more if a row that it added to has left its key.
