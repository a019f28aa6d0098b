# S51: a deleted row's edit landed on its corrected neighbour

**Found by** the tester of the fixes to files and SQL, a model.

Without a key, a saved row was one cell away from two old rows, and took a colleague's note from the wrong one.

**Cause.** A rival was looked for only by the column that seemed corrected.

**Fix.** A row that has gone, and is as near by any other column, is a rival too.

**Test.** `sheets/keyless-correction-beside-a-deleted-row-takes-its-edit`.

**Cost.** Such a row clashes. Not timed.
