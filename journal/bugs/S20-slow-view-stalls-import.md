# S20: a slow view stalled a small import

**Found by** the second tester of the late fixes to holds, files and SQL, a model. An import of one row had not ended after 20 s. It came of the fix of S5, and no release had it.

**Cause.** The import ran each view that has the file's columns, and a `LIMIT` bounds no sort or recursion.

**Fix.** A view gets three seconds, and a millisecond for each of the file's rows. If it needs more, the import asks when the file has just that view's headings, and otherwise goes on.

**Test.** `sheets/slow-view-stalls-a-small-import` and `sheets/slow-views-mailed-export-is-asked-about`.

**Cost.** Each slow view still delays such an import by that time. Its export is not recognised once its headings have changed, and whether a view is slow depends on the machine.
