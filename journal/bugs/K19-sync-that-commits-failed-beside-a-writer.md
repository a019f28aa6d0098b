# K19: `sync -m` exited 1 beside another writer

- **Found by** a model, as an untried lead that a test then confirmed.
- **How it showed.** A change that another program made just after the sync's commit had the sync refused as having uncommitted changes. The commit stayed, and nothing was sent.
- **Cause.** The sync asked again for a clean working set.
- **Fix.** A sync with a message keeps later changes, as it does those that are made during it.
- **Tests.** `TestSyncThatCommitsKeepsALaterChange`.
- **Cost.** None.
