# S31: a mailed sheet's new row overwrote a colleague's with the same number

**Found by** the second tester of clients and connectors, a model. The two samples shared a day.

**Cause.** One cell in common was taken as proof that the file had begun with that row.

**Fix.** A row that overwrites any value but a count may be another thing, and the import asks. Counts were at first included, which refused the ordinary file of `TestAFileThatUndoesNothingIsTaken`.

**Still open.** An older file that is saved over a newer export is taken for that export, and its new row still overwrites. No fix was tried, and it has no script.

**Test.** `sheets/mailed-sheets-new-row-overwrites-colleagues`.

**Cost.** One more question, for a mailed copy that corrects a recent row and has no other sign of its age.
