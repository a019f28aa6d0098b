# Y15: last season's work landed in the new season's table

- **Found by** the tester of short stories of field work, a model.
- **How it showed.** The office renamed `covers`, and seeded a new `covers` from it. Late rows of 2025 went to the new season, unasked.
- **Cause.** A copy that took its original's name took its ID too, though the original was kept.
- **Fix.** A table keeps its ID for as long as it exists. If a full copy has its old name, stale work clashes over the name. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `last-seasons-rows-land-in-the-new-table`, `edit-beside-a-rebuild-with-a-backup-is-asked-about`, and `copies.story` in package merge.
- **Cost.** Stale work beside a rebuild that keeps the original now waits. IDs that an earlier release passed on stay as they are.
