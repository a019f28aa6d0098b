# O48: a curator who was named after the backup could not restore it at a new address

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** `remote home origin --force` said that only the backup's curators could move the home.
- **Cause.** A backup at a new address is a carrier until it is named. When the laptop found that out, it forgot what it knew of the home's `main`.
- **Fix.** When the home's remote turns out to be a carrier, the laptop keeps the home's last `main`, as it keeps what a carrier tells it.
- **Tests.** `curator-newer-than-backup-cant-restore-elsewhere`.
- **Cost.** None is known, and none was measured.
