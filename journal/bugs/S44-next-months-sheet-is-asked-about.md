# S44: next month's sheet is asked about (open)

**Found by** the tester of the fixes to files and SQL, a model.

It is if it has the same name, and gives its date as numbers.

**Cause.** Since the fix of S30, `hasEditOf` takes one differing cell for an edit unless it is a DATE or TIMESTAMP.

**It is open.** No fix was tried, since there was no time to test one. The fix that caused it stays, because doubled rows are worse than a question.

**Test.** `sheets/next-months-sheet-is-asked-about`.
