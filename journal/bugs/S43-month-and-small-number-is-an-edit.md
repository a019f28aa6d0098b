# S43: `May 12` was overwritten with 01/05/12

**Found by** the tester of the fixes to files and SQL, a model.

LibreOffice in British English read the 12 as a year, and the import took that for an edit.

**Cause.** The fix of S26 let a program add the first of the month only beside a number above 12.

**Fix.** Beside a month's name, any number may be the year.

**Test.** `sheets/month-and-small-number-is-an-edit`.

**Cost.** Not measured.
