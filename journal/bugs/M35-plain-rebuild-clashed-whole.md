# M35: a rebuild that changed no row clashed whole

The tester of the merge's fixes found it. It was a model.

**How it showed.** The empty new table had been committed first. Or the rebuild went through a staging table, after an edit in the same commit.

**The cause.** The fix of M3 gave up on any older table that took another's name, and compared a marked copy only with the last commit.

**The fix.** A marked copy is also compared with the table as the transaction last saw it (`ddl.Originals`).

**Tests.** The story of a staging table after an edit.

**The cost.** Not measured.

**What failed.** The merge also believed an older table that had only rows of the one that it replaced. That misplaced edits (M43 and M47), and was undone.

**Still open.** A rebuild into a table that was committed empty clashes whole (`merges/rebuild-into-committed-table-clashes-whole` and `merges/edit-after-rebuild-into-committed-table-clashes-whole`). A rebuild through a staging table clashes whole if the table has uncommitted edits, and is dropped in one transaction and filled in another, or if those edits moved a row (`merges/staged-rebuild-*`). Nothing is lost there.
