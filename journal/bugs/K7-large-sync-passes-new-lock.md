# K7: a large sync passed a lock that landed during its merge

Found by the tester of the core, a model. 120,000 deletions landed after the lock of their table.

The cause, the fix and its cost are in [K3](K3-large-sync-takes-back-count.md). The test is `large-sync-passes-new-lock`.
