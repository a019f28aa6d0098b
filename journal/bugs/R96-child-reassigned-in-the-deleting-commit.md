# R96: the cascade of a child that got its parent in the same commit lands without its cause (open)

**Found by** the fixer of [R79](R79-cascade-of-a-reassigned-child.md), a model, and shown on the program by the fixer of imports. One commit moves a sample to the weir, and deletes the weir. That deletion is held and rejected, but the sample is gone. 0.3.0 does the same.

**Cause.** The commit is the same as one that deletes the weir, and deletes a sample of another site by hand. Nothing records the parent that the sample had in between.

**Why it is open.** No fix was tried. Without a new record in the commit, every deletion of a child would have to wait with any held deletion of a parent in its commit.

**Test.** `merges/cascade-of-a-child-reassigned-in-the-same-commit-lands`, which is expected to fail.
