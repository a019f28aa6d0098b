# S61: without a key, a corrected row lost its digits if another shared its point

**Found by** the tester of the fixes of the page, files and SQL, a model. The fix of S58 had left it.

**Cause.** A row whose partner was in doubt took the file's cells as they stood.

**Fix.** A cell that respells its likeliest partner's keeps the old value even then. So a new row at a deleted one's point may get that one's further digits, which round to what the file says.

**Test.** `sheets/keyless-edited-twin-loses-its-digits`.

**Cost.** Not measured.
