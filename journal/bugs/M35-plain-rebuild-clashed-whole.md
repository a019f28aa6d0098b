# M35: a rebuild that changed no row clashed whole

The tester of the merge's fixes found it. It was a model.

**How it showed.** The empty new table had been committed first. Or the rebuild went through a staging table, after an uncommitted edit or move.

**The cause.** The fix of M3 gave up on the whole of a table that was rebuilt without a trace.

**The fix.** The merge still knows the rows that are just as they were, and only the others are in doubt ([refills.md](../refills.md)). A marked copy is also compared with the table as the transaction last saw it (`ddl.Originals`).

**Tests.** `merges/rebuild-into-committed-table-clashes-whole`, `merges/edit-after-rebuild-into-committed-table-clashes-whole`, `merges/staged-rebuild-*`, and `refills.story`.

**The cost.** Not measured. An edit of a row that the rebuilding side changed too is a tangle, even in another cell. Such a rebuild still clashes whole if it drops a column.

**What failed.** The merge once believed all keys of an older table that had only rows of the one that it replaced. That misplaced edits (M43 and M47), and was undone.
