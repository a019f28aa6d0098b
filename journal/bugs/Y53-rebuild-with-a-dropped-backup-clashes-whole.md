# Y53: a rebuild whose backup was dropped later clashed whole

- **Found by** a tester of the fixes, a model.
- **How it showed.** One stale addition made the table a `schema` conflict, and either answer lost work.
- **Cause.** The copy had a new ID, and the old one ended with the backup.
- **Fix.** That of [Y50](Y50-stale-work-lands-in-a-backup.md).
- **Tests.** `rebuild-whose-backup-is-dropped-later-clashes-whole`.
- **Cost.** A rebuild whose `INSERT` resets a column still does this, since it can't be told from Y15's new season.
