# Y55: equal additions waited after a backup

- **Found by** a tester of the fixes, a model.
- **How it showed.** After a backup table was made, two people's additions of 3 were a tangle.
- **Cause.** Any equal edit after a copy was taken for the reset of an archived cell.
- **Fix.** A reset is a change by whoever made the copy, which leaves NULL, zero or the default. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `additions-wait-after-a-backup-table`, and `copies.story`.
- **Cost.** Going by the author left [Y66](Y66-deleted-row-lives-on-if-two-people-archive.md). An equal deletion by the backup's own maker still waits, since it can't be told from Y24's move.
