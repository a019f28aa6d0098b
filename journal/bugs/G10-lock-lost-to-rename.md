# G10: a lock was lost to a rename

- **Found by** the first pass of testers, each a model.
- **How it showed.** A rename that had not seen the lock unlocked the table. So did a rename with a new table of the old name, in one commit.
- **Cause.** A lock is a name, which only a laptop's own commit kept up to date.
- **Fix.** A lock also holds for the table that had the name when the list was last set by hand. If a new table takes a locked name, the commit locks both.
- **Tests.** `lock-lost-to-concurrent-rename`, `lock-lost-to-rename-and-new-table`, `lock-lost-to-concurrent-rename-and-new-table`, `followed-lock-lost-to-later-table`, `followed-lock-lasts-until-the-list-is-set`.
- **Cost.** Where a table is locked, each batch looks up the commit that set the list. Not measured. After a rename that had not seen the lock, `rule` shows the old name until a curator changes the list.
- **What failed.** The first fix followed a lock only while its name had no table. The tester of the fixes, a model, showed that a new table of the old name then lifted it, at once or later.
