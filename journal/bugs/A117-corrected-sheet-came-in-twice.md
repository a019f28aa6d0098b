# A117: a sheet that was corrected before its commit came in twice

The tester of field stories, a model, found it.

**How it showed.** Ann imported a sheet, corrected its day and committed. Bob synced and imported the same file, and nothing asked.

**The cause.** The import compared whole rows, and no commit had the rows as the file did.

**The fix.** It leaves out the columns that the commit names as rewritten, as the merge does, if most columns remain. A sheet that has been sorted since is still not recognised.

**Tests.** `sheet-corrected-before-its-commit-comes-in-twice`.

**The cost.** The new rows are hashed once for each set of such columns.
