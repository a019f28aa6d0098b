# S23: typed corrections are called the export of a query

**Found by** the second tester of the late fixes to holds, files and SQL, a model. A file of two or more corrections was asked about if its headings were among those of a query that was once exported.

**Cause.** The fix of S5 looked at a query's headings alone.

**Fix.** The record of a query of one table lists the columns that it showed as they are, which its syntax says. A file with only those raises no question. A view is run only if it names the table or another view. A query with a join, a group or a `WITH` still counts as computed throughout.

**Test.** `sheets/query-export-makes-typed-corrections-ask` and `TestOnlyAQuerysComputedColumnsAreAskedAbout`.

**Cost.** Not measured.
