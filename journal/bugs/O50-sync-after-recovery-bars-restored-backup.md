# O50: a sync after a recovery barred the backup from becoming the home

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** At a new address, the curator synced before she named the home. A member who had joined after the backup was called a forger, and the naming was refused for good.
- **Cause.** The work that was put back was judged by the backup's `main`, which the laptop now took for the home's.
- **Fix.** That of [O48](O48-newer-curator-cant-restore-elsewhere.md).
- **Tests.** `sync-after-recovery-bars-restored-backup-for-good`.
- **Cost.** None is known, and none was measured.
