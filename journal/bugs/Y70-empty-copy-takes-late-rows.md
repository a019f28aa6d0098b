# Y70: an empty copy took last season's late rows

- **Found by** a tester of the fixes, a model.
- **How it showed.** After a rename, a table that was made with `WHERE 0` got the old one's late rows.
- **Cause.** A copy without rows counted as whole.
- **Fix.** An empty copy doesn't take the ID of a table that has rows. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `empty-copy-takes-last-seasons-late-rows`.
- **Cost.** None.
