# S4: a sheet that was imported again on another laptop lost its corrections

**Found by** the first pass of testing, a model. It also doubled a new row if the table had lost its key meanwhile.

**Cause.** Only the rows that the earlier import had added were compared, and only if their keys were made up.

**Fix.** The test of [S3](S3-later-save-loses-corrections.md) is also run on the commit of an import that was made elsewhere. That commit may hold other work too, so the import offers no answer that would take it back. It also asks if the two can't be compared. In a table without a key, every added row is looked for by its cells.

**Test.** `sheets/mailed-sheet-*`, `sheets/sheet-doubles-row-after-key-is-dropped`, `sheets/file-imported-after-key-dropped-doubles-row` and `TestAFileThatTakesBackAnEditAsks`.

**Cost.** An import reads the changes of each commit that has imported into its table since the export. That was not measured.
