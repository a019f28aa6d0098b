# A23: a conflict row named whoever corrected a parent's key

The tester of the merge, a model, found it. Ann corrected a count, and Cy its site's spelling. Bob's clash named Cy, who also got the news.

**The cause.** Authors were sought under the merged key, where a move writes every cell.

**The fix.** The writers of a row that has moved are found by its ID. See [following the ID](../following-the-id.md).

**Test.** `merge/conflict-names-whoever-corrected-a-parents-key`, and `TestWritersAreFollowedThroughCorrectedKeys`.

**The cost.** Such a merge reads all our commits to that table since the base.
