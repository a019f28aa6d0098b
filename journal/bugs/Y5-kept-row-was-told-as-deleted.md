# Y5: an author was told that a kept row was deleted

The tester of a season's work, a model, found it. Ana's count waited, its site was respelled, and the curator kept it.

**The cause.** The answer to a tangle put the row under its new key. The search for consequences found none under hers.

**The fix.** That search also looks for the row's ID under the tangle's keys. See [following the ID](../following-the-id.md).

**Test.** `season/news-says-deleted-for-a-kept-row`.

**The cost.** One look-up for each key that a tangle shows.
