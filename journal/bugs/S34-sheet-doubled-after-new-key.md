# S34: a sheet was added again once its table had got a made-up key

**Found by** the second tester of clients and connectors, a model.

**Cause.** An earlier import whose rows don't fit the present key was passed over.

**Fix.** Its rows are read in the same layout without the key, and compared by their cells. They can't be followed to their new keys, so the import says to take them out of the sheet.

**Test.** `sheets/own-sheet-is-doubled-after-table-gets-a-key`.

**Cost.** `--same-as` can't name such an import. Not timed.
