# S3: a sheet under a new name lost its corrections

**Found by** the first pass of testing, a model. A slip that was put right in a later save stayed in the table, and a corrected key gave two rows.

**Cause.** A file that lacked an edit of an earlier import was taken for another person's copy, unless it had the same path.

**Fix.** The import asks whenever the file lacks an edit that the table has from an import of the same export (`internal/files/takenback.go`). For an import of another export it asks only if the file also repeats one of its edits.
We thought of asking only where the file repeats an edit. A slip that is put back and typed into the next row repeats none. Asking about files that never were exports stopped the two sides of a real merge in the Portal data, so those are left alone.

**Test.** `sheets/later-save-under-new-name-*`, `TestAFileThatTakesBackAnEditAsks` and `TestAnotherExportsImportIsNoReasonToAsk`.

**Cost.** A second person's copy of one export now needs `--same-as none`.
