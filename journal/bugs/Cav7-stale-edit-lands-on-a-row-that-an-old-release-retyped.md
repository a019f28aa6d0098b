# Cav7: a stale edit lands on a row that 0.3.0 retyped

- **Found by** the model that listed the promises, as a caveat in the manual.
- **How it showed.** With 0.3.0, one commit deleted the weir and entered the ford under its key. After the upgrade, a stale depth for the weir landed on the ford.
- **Cause.** 0.3.0 records nothing of that. Its commit has the same snapshot, edits and fields as one that updates the name.
- **The first try.** No rule can tell the two apart, so a fix must doubt the plain edits of those releases too. That was built: `oldDeletions` took every commit from before format 4 for one that retypes. The script then passed. But edits of different cells became tangles, and so did clashes over one cell, whose answers then dropped the other side's additions. Three scripts of upgrades and two tests of format 2 failed, so it was undone. Doubting only an edit that changes every value was not built, since it misses a ford on the same river.
- **A second try.** [One blunt rule](../old-work.md) ended it, and was undone too.
- **The fix.** [Two questions](../old-work.md#what-ended-it), about the cells and the new children of such a row.
- **Tests.** The four scripts whose names have `old-release-retyped` or `revert-retyped-back`.
