# S31: a mailed sheet's new row overwrote a colleague's with the same number

**Found by** the second tester of clients and connectors, a model. The two samples shared a day.

**Cause.** One cell in common was taken as proof that the file had begun with that row.

**Fix.** A row that overwrites any value may be another thing, and the import asks. We at first left counts out, which gave [S63](S63-mailed-row-overwrites-a-count.md).

**What that missed.** An older file that was saved over a newer export was taken for that export. There the import now asks if the row differs in most of its values, and in two at least. Asking for one would stop every correction of a recent row, so a new row that is so like the colleague's is still taken for an edit. `sheets/older-file-overwrites-colleagues-like-row` shows it, and is expected to fail.

**Test.** `TestAnOlderFileOverANewerExportKeepsAColleaguesRow` and `sheets/mailed-sheets-new-row-overwrites-colleagues`.

**Cost.** One more question, for a mailed copy that corrects a recent row and has no other sign of its age.
