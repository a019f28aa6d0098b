# S37: an edit that rounded a real in JSON Lines was dropped

**Found by** the second tester of clients and connectors, a model. 0.00003 had been set to 0.

**Cause.** The four decimals of R's jsonlite were forgiven cell by cell.

**Fix.** One number with more decimals shows that jsonlite didn't write the file, and such cells are then edits. If only one cell was rounded and nothing shows who did it, the import asks.

**Test.** `sheets/json-edit-within-four-decimals-is-dropped` and `TestARealThatIsRoundedInJSON`.

**Cost.** The file is read once more, up to its first long number. Not timed.
