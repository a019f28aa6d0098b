# Y141: a kept edit took from a backup that was made with the deletion

- **Found by** a tester of the fixes, a model.
- **How it showed.** Some rows were archived. The next commit made a full backup, and deleted them. Keeping a stale edit deleted the backup's row, and left the archive's unshown.
- **Cause.** Since Y120, a whole copy from the deleting commit made backups of all others.
- **Fix.** It does so only if that commit copied no more rows than it deleted. Otherwise either table may be the archive, so the tangle shows the row in both, and no answer changes them. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `kept-edit-takes-from-a-backup-made-with-the-deletion`, and `copies.story`.
- **Cost.** The curator removes the archive's row with SQL. If both tables got just the deleted rows, only their names differ from Y120's, and the later one is still the archive.
