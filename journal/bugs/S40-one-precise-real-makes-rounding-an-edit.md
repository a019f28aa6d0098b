# S40: one precise real made every rounded one an edit

**Found by** the tester of the fixes to files and SQL, a model.

A new row with six decimals, in a file that jsonlite had rounded, let the rounded reals overwrite the table's.

**Cause.** The fix of S37 took any long number for proof that nothing was rounded.

**Fix.** Only a number that the export had in the same cell is proof. The first fix took it from any cell, and so from a new row that had been given a copy.

**Test.** `sheets/one-precise-real-makes-rounding-an-edit` and `sheets/copied-real-makes-rounding-an-edit`.

**Cost.** A JSON Lines file and its base are read up to four times more. Not timed.
