# K10: switching branch during a sync lost its news

- **Found by** a later tester of the core, a model.
- **How it showed.** An author never heard that her work was rejected.
- **Cause.** News was kept only when the current branch moved.
- **Fix.** It is kept whenever the synced branch moves.
- **Tests.** `switch-during-sync-loses-news`.
- **Cost.** None.
