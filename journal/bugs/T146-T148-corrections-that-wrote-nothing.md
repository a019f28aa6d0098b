# T146 to T148, T130, T165 and T166: a list undid a correction that was made before its commit

**Found by** the tester of the operator's tools, a model (T146 to T148), and by the developer of the fix, a model, in nearby stories (T165 and T166). Expected results are model-labelled.

**How it showed.** A list was imported, corrected and committed. The next list undid the correction unasked, if that had put the old value back (T146), emptied a new row's cell (T147) or deleted a new row (T148).

**Cause.** [F15's guard](../imports-in-doubt.md) doubts the cells that a corrected import's commit wrote. These corrections leave none.

**Fix.** The laptop's record of a plain import has a hash of the place of each cell that it changed, and no value. A cell that the import changed and its commit didn't was taken back. A later file asks before it changes such a cell, as long as that is as the correction left it (`overwrites_unwritten.go`). An import that was discarded whole is no correction. Above 100,000 cells none is noted, and the columns' checksums say which columns are in doubt.

| bug | cause | fix |
| --- | --- | --- |
| T130 | Any import ended the doubt about a corrected large load. | For the load's own path, it lasts until that is imported again. |
| T165 | Only the last import before a commit was compared, and its checksums included earlier corrections. | Its record names the columns that were edited since the import before. |
| T166 | Records were found by the table's name. | They are also found by its columns and their catalog. |

**Options that were not taken.** Doubting all of an edited column asks about ordinary lists, as F143 did. Keeping the import's rows would keep dropped values from cleanup. Hashing each value would ask less, but gives short secrets away.

**A wrong step.** T166's first fix crashed, since a committed version has the table's old name. Its script showed that.

**Tests.** `TestAListAsksJustAboutWhatWasTakenBack` and its neighbours, the three scripts `list-*-before-the-commit`, `unrelated-import-lets-a-list-undo-a-correction`, `second-file-in-a-commit-lets-a-list-undo-a-correction` and `renamed-table-lets-a-list-undo-a-correction`.

**Cost.** A record has two new optional fields, and up to 800 kB of hashes, on that laptop alone. A plain import reads its changes once more, and more often after a correction. That was not timed. A list asks about any new value for a cell that was taken back. A row without a key is known by a digest of its content.

**What was left.** The note was on one laptop, and the next import from the same path replaced it. Imports by 0.5.0 had none. So this fix was replaced: [the commit now names the corrected cells](../corrected-imports.md).
