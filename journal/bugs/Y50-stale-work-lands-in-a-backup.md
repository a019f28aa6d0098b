# Y50: stale work landed in a rebuild's backup

- **Found by** a tester of the fixes, a model.
- **How it showed.** The office renamed a table and copied it whole. Ana's counts reached only the backup, unasked.
- **Cause.** The fix for Y15 left the ID with the backup, and guessed from the copy's values that it was a new season.
- **Fix.** A whole copy takes the ID again. The `INSERT` says whether it is whole, and the guess is deleted. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `stale-counts-land-in-a-rebuilds-backup`, and `copies.story`.
- **Cost.** Late work beside a seeded season always waits for one answer. It left [Y65](Y65-late-row-lands-in-a-cleared-season.md).
