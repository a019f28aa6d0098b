# S47: correcting one's own new row in a copy is asked about (open)

**Found by** the tester of the fixes to files and SQL, a model.

The question says that it may be another row with the same key, though this file added it.

**Cause.** Since the fix of S31, `examineEarlier` doubts such a row even if this path's last import added it.

**It is open.** Excusing the rows that this path's last import added is not safe, and was not built. An office that saves each mailed copy under one name would then overwrite Ana's row 3 with Ben's. The fix that caused it stays, because overwriting a colleague's row is worse than a question.

**Test.** `sheets/own-new-row-corrected-in-a-copy-is-asked-about`.
