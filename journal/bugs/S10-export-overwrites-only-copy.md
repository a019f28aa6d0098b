# S10: an export overwrote the only copy of rows

**Found by** the first pass of testing, a model. They had been exported and then dropped with `restore`, or imported and deleted before the commit.

**Cause.** Any untouched export was safe to lose, and so was any file whose import had been committed.

**Fix.** `origin.Record.IsHeld` looks for the file's cells in the commit that it was written on, in the next few that changed the table, and in the working set. If one is missing, the file is set aside.

**Test.** `sheets/export-overwrites-only-copy-of-rows`, `sheets/export-replaces-only-copy-of-rows` and `TestAnExportKeepsWhatTheDatabaseLacks`.

**Cost.** More files are kept as `NAME-edited-ID`. The time was not measured.
