# M16: a key that 0.1.0 used again took others' edits

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** With 0.1.0, the weir was deleted and the ford was added under its number. A note on the weir landed on the ford.

**The cause.** Commits of format 1 don't count their deletions, and so were taken to have none.

**The fix.** Any such commit may have deleted rows (`Commit.MayDelete`), and its edits are read. The index of history has a new version for that.

**Tests.** `merges/old-release-reused-key-takes-others-work`.

**The cost.** Each laptop builds its index of history once more.
