# R99: a cascade landed without its cause after an undo had joined two commits

**Found by** the tester of the fixes of the merge and the review, a model. 0.3.0 has it too.

**How it showed.** Ben moved sample C to the weir and committed. He deleted the weir, and undid that commit. The joined commit's deletion of the weir was held and rejected, but C's deletion had landed.

**Cause.** The mark of [R96](R96-child-reassigned-in-the-deleting-commit.md) comes of comparing a child with the head of that moment, and `undo` moves the head back.

**The first fix** compared each child that a later step changed with the row under its key in the new head. The fixer of cascades, a model, broke it in three ways:

- C took the key of a deleted sample of the weir, and was compared with that one. This needed no undo.
- A site changed rivers, and was entered again after its river was replaced. The later step showed no change to it, and the rows below were lost.
- An edit of a sample that an undone commit had added marked the table, so unrelated deletions waited.

**Fix.** `repo/undo_cascades.go` goes through the joined steps in order, and keeps the keys of the children that each gave a parent, following their moves. It marks their table if a later step changes a table above, and also one of those children or a table below. The comparison is that of [R102](R102-deletion-waits-for-an-uncommitted-child.md).

**Tests.** `merges/cascade-lands-after-an-undo-joins-its-commits`, `merges/cascade-waits-however-its-child-came-to-the-parent`, `merges/cascade-through-a-reassigned-row-waits-however-it-is-committed`, and `merges/unrelated-deletion-lands-after-work-on-children` for what must land.

**Cost.** `undo` reads the undone changes to tables whose foreign keys act on a deletion, which was not measured. If a reassigned row's table has children of its own, the joined commit's deletions can wait without need.
