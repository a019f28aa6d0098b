# Y4: a curator's correction was told as NULL

The tester of a season's work, a model, found it. The curator mended an orphan by an `UPDATE` of a column in its key.

**The cause.** The result was read under the old key.

**The fix.** It is read wherever the row has gone. See [following the ID](../following-the-id.md).

**Test.** `season/news-says-null-for-a-corrected-species`.

**The cost.** None.
