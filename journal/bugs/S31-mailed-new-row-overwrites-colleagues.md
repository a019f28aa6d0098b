# S31: a mailed sheet's new row overwrote a colleague's with the same number

**Found by** the second tester of clients and connectors, a model. The two samples shared a day.

**Cause.** One cell in common was taken as proof that the file had begun with that row.

**Fix.** A row that overwrites any value may be another thing, and the import asks. We at first left counts out, which gave [S63](S63-mailed-row-overwrites-a-count.md).

**What that missed.** An older file that was saved over a newer export was taken for that export. There the import now asks if the row differs in most of its values, and in two at least. One value is enough if this laptop made an export without that row, and has not imported it since. A test had demanded that such a file go in, and now demands the question.

**Still open.** If the older export was made on another laptop, or a copy of it has come back already, a new row that is so like the colleague's is taken for an edit. Nothing on this laptop tells that file from its own export with the newest row corrected, so asking would stop that correction in every shared survey. `sheets/older-file-from-another-laptop-overwrites-like-row` shows it, and is expected to fail.

**Test.** `TestAnOlderFileOverANewerExportKeepsAColleaguesRow`, `TestTheNewestRowIsCorrectedOnceTheOlderExportIsBack`, `sheets/older-file-overwrites-colleagues-like-row` and `sheets/mailed-sheets-new-row-overwrites-colleagues`.

**Cost.** One more question, for a mailed copy that corrects a recent row and has no other sign of its age. An export is asked about too if it corrects all the newest rows while an older one is away.
