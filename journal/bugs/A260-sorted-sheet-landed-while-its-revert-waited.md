# A260: a sorted sheet landed while its revert waited

The tester of the merge's fixes, a model, found it. It came with the fix of [A172](A172-clashing-revert-held-its-whole-sync.md).

**How it showed.** Ann's revert of a sheet waited. She imported the sheet again, sorted, and it landed beside the old rows.

**The cause.** Before that fix all her later syncs waited with the revert, so the review saw both copies. Now they land, and the import didn't recognise the file.

**The fix.** The refusal of [F140](F140-F144-T130-T131-after-the-fixes-of-imports.md) had mended the story as it was found. A small sheet that was sorted and had one line corrected still came in, since so few equal rows may be chance. While an import's revert waits, a file with most of its sampled rows, in any order, is now refused.

**Not taken.** Undoing the fix of A172 for sheets would hold every other day's sheet until the review, and would not stop a colleague's import.

**What is left.** A file that shares at most half of those rows is a new sheet, as at any other time. The old rows go if the revert is accepted.

**Test.** `sorted-sheet-comes-in-once-while-its-revert-waits`.

**The cost.** Another sheet that has most of those rows by chance can't be imported until the review, unless `--same-as none` is given.
