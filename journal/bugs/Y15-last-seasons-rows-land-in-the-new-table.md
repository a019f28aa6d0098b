# Y15: last season's work landed in the new season's table

- **Found by** the tester of short stories of field work, a model.
- **How it showed.** The office renamed `covers`, and seeded a new `covers` from it. Late rows of 2025 went to the new season, unasked.
- **Cause.** A copy that took its original's name took its ID too, though the original was kept.
- **Fix.** Only a whole copy takes the ID. If any other has the old name, stale work clashes over the name. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `last-seasons-rows-land-in-the-new-table`, `edit-beside-a-seeded-namesake-is-asked-about`, and `TestLastSeasonsWorkStaysInItsTable`.
- **Cost.** Stale work beside a new season now waits. The fix for a season that is copied whole and then cleared was undone, since it bred Y50, Y53 and Y57. That case is [Y65](Y65-late-row-lands-in-a-cleared-season.md). IDs that an earlier release passed on stay as they are.
