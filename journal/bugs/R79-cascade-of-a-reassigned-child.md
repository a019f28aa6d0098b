# R79: the cascade of a child that had been given another parent landed without its cause

A tester of the fixes of holds, a model, found it.

**How it showed.** One commit moved a sample to the weir, and a later one deleted the weir. That deletion was held and then rejected, but the sample's deletion had landed.

**The cause.** A split tied a child only to the parent that it had in the base. The parent that it had when the cascade ran is in no net change. So it was with a new child under `SET NULL`, which landed with its NULL.

**The fix.** `split/passed.go` reads the backlog commit by commit. If a row that an earlier commit changed loses its parent as a cascade would leave it, it yields to that parent and to the rows above it.

**Tests.** `merges/cascade-of-a-reassigned-child-lands-without-its-cause` and `merges/cascade-waits-with-a-parent-between-commits`.

**Cost.** A split of several commits reads the changes to cascading tables once more. That was not measured.

**R91.** A tester of this fix, a model, showed that it missed a parent which was new or renumbered in the same backlog. If an earlier commit has changed a table above, such a child now waits whenever anything waits in a table where its cascade may have begun. That can hold it without need. `merges/cascade-lands-though-its-passing-parent-was-new-or-renumbered` tests it.

[R96](R96-child-reassigned-in-the-deleting-commit.md) is the same within one commit.
