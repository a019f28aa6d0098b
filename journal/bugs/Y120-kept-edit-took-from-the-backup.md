# Y120: a kept edit left the archive, and took from the backup

- **Found by** a tester of the fixes, a model.
- **How it showed.** The office made a backup, and later archived the season. Keeping a stale edit deleted the backup's row, and left the archive's.
- **Cause.** Each table was judged alone, and the first to make a tangle won. So a stale deletion also reached only one table's copy.
- **Fix.** A row's copies are gathered from all tables first. See [copies-of-a-table.md](../copies-of-a-table.md). A commit that copied a row and only edited it counted as a move too, and no longer does.
- **Tests.** `kept-edit-leaves-the-archive-and-takes-from-the-backup`, and `copies.story`.
- **Cost.** If two tables may be the archive, a kept row stays in both, as the tangle shows. The curator removes one with SQL.
