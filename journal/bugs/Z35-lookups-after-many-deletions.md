# Z35: lookups after many deletions took their square

**Found by** a developer, a model, in the search for more cases of [Z34](Z34-renumbering-of-many-parents.md).

**How it showed.** After 10,000 rows were deleted and not yet committed, a query that looked for each took 2.9 s of CPU. So did a deletion of their parents. With 150,000, the query was stopped after 40 s.

**Cause.** A scan of a prefix, and a foreign key's search for children, stepped over all deletions beyond that prefix.

**Fix.** Both use `Cursor.Within`, as the conflict rows have since [Z5](Z5-seek-passes-every-deletion.md). With 150,000 rows each takes about a second. A range that fixes no column has no prefix, and still passes the deletions that follow it.

**Test.** `lookups-after-many-deletions-never-end`.

**Cost.** None.
