# S65: a mailed file with no unchanged row overwrote a colleague's new row

**Found by** the tester of the last fixes of the page and SQL, a model. Ben corrected every count of a mailed CSV export, and added a row under a key that Ana had used since. Her count was gone, with no question. 0.3.0 does the same.

**Cause.** The question was asked only of a file with an unchanged row and most of the table's present rows. Any other passed for a list of corrections. So did a true copy, once colleagues had doubled the table.

**Fix.** A file with all the columns of some version is a copy too, if it has an unchanged row, or most keys of a version before that row (`origin/copy.go`). We did not ask of every file, since a short list of corrections or a column of results would then always need `--base now`. A file from which all the old rows were removed is such a list, and `--update` overwrites as it says.

**Tests.** `sheets/mailed-file-with-no-old-row-overwrites-a-count` and `TestACopyInWhichEveryRowWasEditedKeepsAColleaguesRow`.

**Cost.** One more question, for a file of unknown origin that has every column and overwrites all the newest rows that it has. A list of corrections with every column may read the table's history twice more. That was not timed.
