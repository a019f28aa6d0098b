# S77: the next day's sheet was asked about, though it had other dates

**Found by** the tester of the fixes to imports and times, a model. Its dates were in a `TEXT` column called `taken`. It came with a fix of S30, and no release has it.

**Cause.** A date was known only by its column's type or name.

**Fix.** A text that reads as a date counts as one. A sheet that differs only in a number such as `round`, and in its counts, is still asked about. It looks just like the same sheet with two columns edited, and a wrong guess would double its rows.

**Test.** `sheets/next-days-sheet-is-asked-about`.

**Cost.** A sheet in which a text date and another column were both overwritten is added again, as it is for a `DATE`.
