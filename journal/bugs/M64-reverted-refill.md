# M64: an answer lost a row after a refill was reverted

The tester of the merge's fixes, a model, found it.

**How it showed.** The office renumbered the sites by a refill, and reverted that. Ben had edited the weir in between. Taking his side left two weirs and no marsh. A restore did the same.

**The cause.** The revert recorded which rows it replaced, but had no field 64. So the tangle had one key, and an answer took back only part of the renumbering.

**The fix.** A revert or a restore records field 64 for each table that was refilled in the commits which it takes back. See [refills](../refills.md).

**Test.** `merges/reverted-refill-loses-a-row-in-an-answer`, and the stories of a revert and a restore in `merge/testdata/refills.story`. Those check the rows after each answer, in both directions.

**The cost.** A revert or a restore looks for refills among the commits that it takes back. Time was not measured.

Taking every revert for a refill was turned down, since it would make tangles of the rows of ordinary reverts.
