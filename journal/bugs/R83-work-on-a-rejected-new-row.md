# R83, R84 and R85: work on a new row that was turned down reached another row with its key

A tester of the fixes of holds, a model, found all three. The fix of R71 was incomplete.

**How they showed.** Ben's spring was rejected as site 2, and `main` had the weir there. His later note and sample landed at the weir, unasked. The weir could be a colleague's new row (R83), a row whose deletion had waited on another branch (R84), or a row of a table that Ben had made again (R85).

**The cause.** The next merge's base has the spring, and the rejection looks like an edit of it. A key counted as used again only if one hold's or rejection's own work had both freed and filled it.

**The fix** is in `moves/reuse_withheld.go`.

- A rejection uses a key again if the base has the rejected commit that inserted a row there, and the rejection has a row with other cells.
- If the rejection has no row there, any later or concurrent insert uses the key again. The first fix missed that, as a second tester showed (R90).
- A key is used again if one hold brings back a row that the base has lost, and any other row is deleted there.

All look at the base. Somebody who never had the spring can still work on the weir without a question.

**Tests.** `reviews/edit-of-a-rejected-new-row-reaches-a-row-entered-later`, `reviews/edit-of-a-rejected-new-row-reaches-another-row`, `reviews/child-of-a-replacement-in-a-later-sync-lands-under-the-old-row` and `reviews/child-of-a-rejected-remade-table-lands-under-the-old-row`. `reviews/rejected-new-row-leaves-work-on-its-namesake-alone` checks the work that must still land.

[R89](R89-new-row-taken-for-a-restored-one.md) is the case in which the base has neither row.

**Cost.** A merge that looks for reused keys reads the rejected edits to that table, for each rejection since its base. That was not measured.

**A wrong guess.** I first let a hold's insertion count as any other. The commit that takes the second row out follows that hold, so it seemed to delete the same row.
