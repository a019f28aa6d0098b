# S45: sorting a keyless sheet newest first counts as edits (open)

**Found by** the tester of the fixes to files and SQL, a model.

Like rows get each other's cells, and a colleague's edit of one waits.

**Cause.** A descending sort is made of rings of two, which `doubtTrades` takes for trades since the fix of U1.

**It is open.** No fix was tried, since there was no time to test one. The fix that caused it stays, because an edit on the wrong row is worse than a clash.

**Test.** `sheets/keyless-sheet-sorted-newest-first-is-an-edit`.
