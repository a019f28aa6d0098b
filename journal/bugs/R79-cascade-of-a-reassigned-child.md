# R79: the cascade of a child that had been given another parent landed without its cause

A tester of the fixes of holds, a model, found it.

**How it showed.** One commit moved a sample to the weir, and a later one deleted the weir. That deletion was held and then rejected, but the sample's deletion had landed.

**The cause.** A split tied a child only to the parent that it had in the base. The parent that it had when the cascade ran is in no net change. So it was with a new child under `SET NULL`, which landed with its NULL.

**The fix.** `split/passed.go` reads the backlog commit by commit. If a row that an earlier commit changed loses its parent as a cascade would leave it, it yields to that parent and to the rows above it.

**Tests.** `merges/cascade-of-a-reassigned-child-lands-without-its-cause` and `merges/cascade-waits-with-a-parent-between-commits`.

**Cost.** A split of several commits reads the changes to cascading tables once more. That was not measured.

**R91.** A tester of this fix, a model, showed that it missed a parent which was new or renumbered in the same backlog. If an earlier commit has changed a table above, such a child now waits whenever anything waits in a table where its cascade may have begun. That can hold it without need. `merges/cascade-lands-though-its-passing-parent-was-new-or-renumbered` tests it.

## Within one commit

**How it showed.** One commit moved a sample to the weir and deleted the weir. Its diff shows only a deleted sample of the ford, so that counted as deleted by hand, and landed.

**The fix.** When a deletion cascades, in SQL or on the page, each child is compared with the committed row under its key (`repo/cascades.go`). If that has another reference or is missing, the commit marks the child's table, with tag 70.
In a marked table, each of that commit's changes that looks like a cascade waits with anything that waits in the tables above.

**What I rejected.** Holding those rows without a mark would hold every deletion by hand beside a site that clashes.

**What remains.** Commits of earlier releases have no mark. Neither has one that joins two undone commits, of which the first moved the child and the second deleted the parent.

**Tests.** `merges/cascade-lands-though-its-child-was-reassigned-in-the-same-commit`, and `merges/deletion-by-hand-lands-beside-a-cascade-that-waits` for what must still land.

**Cost.** Format 4 has one more tag. A cascade looks each child up once more, which was not measured. In a marked commit, a child that was deleted by hand can wait without need.
