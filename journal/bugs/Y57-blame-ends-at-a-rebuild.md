# Y57: blame ended at a rebuild whose backup was dropped later

- **Found by** a tester of the fixes, a model.
- **How it showed.** `blame` credited Ana's count to the office.
- **Cause.** The history stayed with the backup's ID.
- **Fix.** That of [Y50](Y50-stale-work-lands-in-a-backup.md).
- **Tests.** `blame-ends-at-a-rebuild-whose-backup-is-dropped-later`, and `TestWhichRowIsWhich`.
- **Cost.** That of Y53.
