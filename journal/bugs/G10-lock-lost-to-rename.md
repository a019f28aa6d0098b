# G10: a lock was lost to a rename

- **Found by** the first pass of testers, each a model.
- **How it showed.** A rename that had not seen the lock unlocked the table. So did a rename with a new table of the old name, in one commit.
- **Cause.** A lock is a name, which only a laptop's own commit kept up to date.
- **Fix.** A lock that names no table goes, when a sync is judged, to the table that had the name at the last change of the rules. If a new table takes a locked name, the commit locks both.
- **Tests.** `lock-lost-to-concurrent-rename`, `lock-lost-to-rename-and-new-table`.
- **Cost.** While a lock names no table, each judgement looks up the commits that changed the rules. Not measured.
- **Left.** `rule` shows the old name until a curator sets it again. If the unseen rename comes with a new table of the old name, the lock is on the new one alone.
