# A172: a revert's clash held its whole sync

The tester of reverts, a model, found it. It came with the fix of [A111](A111-offline-revert-undid-an-equal-correction.md).

**How it showed.** Ann's revert clashed with Bob's equal depth in one row. Her new sample waited too, and so did her later syncs.

**The cause.** The clash comes from an unknown cell in the base, and a split never put such a row back.

**The fix.** The split works the base out again without the marks of reverts, and puts back the row that it finds there. A row that is unknown for another reason still holds the whole sync. The review finds the clash again, since it reads the reverts behind a held row, and the split checks that before anything lands.

**What is left (A231).** A sync that also imports a file still waits whole if its revert clashes over deleted rows. The file may be the corrected sheet, which would land beside the old rows. `clashing-revert-beside-an-import-holds-its-whole-sync` shows it.

**Tests.** `clashing-revert-holds-its-whole-sync` and `held-row-of-a-revert-still-clashes`.

**The cost.** Such a split works its base out once more for each table and round. Later edits of the held row now land, and may then clash with it, as with any held row.
