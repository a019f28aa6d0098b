# M2: additions were lost when a side was back at the old number

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** Ana and Ben both emptied a tally of 3, and Ben added 3. If he did both in one commit, or subtracted to empty it, or Ana deleted the row, the merge took Ana's change with no conflict row.

**The cause.** A commit dropped every addition that its diff didn't show. The search for such counts went by the sum of the additions, which may be 0, and passed over rows that ours lacked.

**The fix.** A commit now keeps a mark, with no amount, for each count that it both added to and set (`counts/confirm.go`). An upsert that inserts, and an addition to NULL, leave that mark too. Such a working set has something to commit, though its tables equal the head's. The search (`counts/cancelled.go`) has one rule for both directions: a side with additions that stand has changed the count, and two changes clash unless both only added. It follows rows through moves. If theirs changed a definition, our additions are gone through as well: the first version missed a column that they had dropped, retyped or given a new key.

**Tests.** The five `merges/count-*` scripts, `merges/copys-slip-outlives-originals-correction`, `merges/refilled-count-is-lost-in-a-moved-folder`, and the stories about tallies in `counts.story`.

**The cost.** A merge of additions now reads what ours has recorded about counts even where ours has the base's number. A commit of upserts names their new rows once more. An addition clashes with a colleague's addition that was typed over with the old number, which used to merge. Times were not measured.

**A second try.** The tester of this fix, a model, showed that the tally was still lost if its own side gave the table a new key or the column a new type. Counts are now read across keys (`counts/column.go`), both sides' additions are gone through under the base's definitions, and a commit that changes the key keeps its marks. The two scripts `merges/refilled-count-is-lost-beside-its-new-*` and four stories show it.
