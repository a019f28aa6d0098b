# M35: a rebuild that changed no row clashed whole

The tester of the merge's fixes found it. It was a model.

**How it showed.** The empty new table had been committed first. Or the rebuild went through a staging table, after an edit in the same commit.

**The cause.** The fix of M3 gave up on any older table that took another's name, and compared a marked copy only with the last commit.

**The fix.** The merge believes such an older table if it has only rows of the one that it replaced, and none of its rows has moved (`swapsInStranger`). A marked copy is also compared with the table as the transaction last saw it (`ddl.Originals`).

**Tests.** `merges/rebuild-into-committed-table-clashes-whole`, and the story of a staging table after an edit.

**The cost.** The first case reads both tables in each merge that crosses it. Not measured.

**Still open.** A rebuild through a staging table clashes whole if the table has uncommitted edits, and is dropped in one transaction and filled in another, or if those edits moved a row. Nothing is lost there.
