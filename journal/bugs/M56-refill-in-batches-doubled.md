# M56: an answer doubled the rows of a refill in batches

The tester of the merge's fixes, a model, found it.

**How it showed.** A table was refilled with new numbers in two commits. The tangle had only the first batch, so `theirs` left the others twice.

**The cause.** A query counted as bringing rows back only if its table was empty.

**The fix.** Any query that copies rows of the table or of a relative counts. Its rows are grouped with those that the side removed. See [refills](../refills.md).

That left two cases. If the table was emptied in two commits, an answer lost the rows that the first had deleted. If a later batch came from a table that is no copy, an answer doubled its rows. So a side now has one group: its refills' rows, all the rows that it lost, and its new rows that have a lost row's cells.
A later batch that comes from such a table, under unused keys and with other values, is still taken for new rows. Putting all of a side's new rows in the group was turned down, since an answer would then remove everything that was typed in since the base.
A query that reads the table itself now counts only if it copies whole rows. [M68](M68-new-season-tangled.md) says why, and which case that opened again.

**Test.** `merge/testdata/refills.story` checks the rows after each answer, in both directions. See also `merges/refill-in-two-commits-is-doubled-by-an-answer` and `merges/rows-put-back-by-a-query-stay-once`. `merges/rows-added-by-a-query-merge-with-edits` has the ordinary work beside it.

**The cost.** A side that copies a row by a query, and deletes another, clashes with a colleague's deletion of that one (as in M60). Time was not measured.

M68's fix brought one case back, which 0.3.0 has too: rows are copied to unused keys with a cell changed, the originals are deleted, and the copies are renumbered back.
Such a query now leaves field 65. A merge counts that as a refill if the side has renumbered a new row onto a key of the base, which a new season doesn't do. See `merges/altered-copies-renumbered-back-are-doubled`.

**Still open.** Altered rows that stay under unused keys are taken for new ones, whether they come from the table itself or from one that is no copy. They look just like a new season or a day's load.
`merges/altered-rows-under-unused-keys-are-doubled` shows it, and is expected to fail.

One more rule was tried: once a side has a refill, every row that a query adds joins the group. That passed the script. But with one corrected row and a later load of two new sites, `theirs` removed both sites, where today it keeps them.
The two histories leave the same record, so any rule either doubles the marsh or removes the load. A doubled row can be seen and deleted, so the rule was dropped.
