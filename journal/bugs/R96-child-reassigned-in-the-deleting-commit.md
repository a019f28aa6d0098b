# R96: the cascade of a child that got its parent in the same commit landed without its cause

**Found by** the fixer of [R79](R79-cascade-of-a-reassigned-child.md), a model, and shown on the program by the fixer of imports. 0.3.0 has it too.

**How it showed.** One commit moved a sample to the weir and deleted the weir. Its diff shows only a deleted sample of the ford, so that counted as deleted by hand, and landed.

**The fix.** When a deletion cascades, in SQL or on the page, each child is compared with the committed row under its key (`repo/cascades.go`). If that has another reference or is missing, the commit marks the child's table, with tag 70.
In a marked table and those below it, each of that commit's changes that looks like a cascade waits with anything that waits in the tables above.

**What I rejected.** Holding those rows without a mark would hold every deletion by hand beside a site that clashes.

[R102](R102-deletion-waits-for-an-uncommitted-child.md) narrowed the mark, and [R99](R99-cascade-lands-after-undo-joins-commits.md) has `undo` make it too.

**What remains.** Commits of earlier releases have no mark, and nothing else in them shows the cause. `merges/cascade-of-a-child-that-an-old-release-reassigned-lands` is its open test.

**Tests.** `merges/cascade-lands-though-its-child-was-reassigned-in-the-same-commit`, `merges/cascade-of-a-child-reassigned-in-an-undone-commit-lands`. [Cascades in a hold](../cascades-in-a-hold.md) has since replaced this fix.

**Cost.** Format 4 has one more tag. A cascade looks each child up once more, and `undo` reads the changes to such children. Neither was measured. In a marked commit, a child that was deleted by hand can wait without need.
