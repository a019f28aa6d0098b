# S48: two observers' sheets of one day are asked about (open)

**Found by** the tester of the fixes to files and SQL, a model.

They are if 16 of their rows happen to be equal.

**Cause.** Since the fix of S30, any 16 equal rows with a date count as a logger's overlap, however scattered.

**It is open.** No fix was tried, since there was no time to test one. The fix that caused it stays, because doubled rows are worse than a question.

**Test.** `sheets/two-observers-of-one-day-are-asked-about`.
