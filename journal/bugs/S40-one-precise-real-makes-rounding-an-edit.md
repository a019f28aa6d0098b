# S40: one precise real made every rounded one an edit

**Found by** the tester of the fixes to files and SQL, a model.

A new row with six decimals, in a file that jsonlite had rounded, let the rounded reals overwrite the table's.

**Cause.** The fix of S37 took any long number for proof that nothing was rounded.

**Fix.** Only a number that the export had too is proof. A new row that copies such a number from the table still passes for one.

**Test.** `sheets/one-precise-real-makes-rounding-an-edit`.

**Cost.** A JSON Lines file and its base are read up to twice more. Not timed.
