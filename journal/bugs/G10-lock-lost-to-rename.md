# G10: a lock was lost to a rename

- **Found by** the first pass of testers, each a model.
- **How it showed.** A rename that had not seen the lock unlocked the table. So did a rename with a new table of the old name, in one commit.
- **Cause.** A lock is a name, which only a laptop's own commit kept up to date.
- **Fix.** A lock that names no table goes, when a sync is judged, to the table that had the name at the last change of the rules. If a new table takes a locked name, the commit locks both.
- **Tests.** `lock-lost-to-concurrent-rename`, `lock-lost-to-rename-and-new-table`.
- **Cost.** While a lock names no table, each judgement looks up the commits that changed the rules. Not measured.
- **Left.** `rule` shows the old name until a curator sets it again. If the unseen rename comes with a new table of the old name, the lock is on the new one alone.

## A second look

The tester of the fixes, a model, found more. Both cases are open. A lock follows only while its name has no table, so a new table of the old name lifts it, at once or later: `lock-lost-to-concurrent-rename-and-new-table`, `followed-lock-lost-to-later-table`. Following every lock by its table's ID was considered and not built, since the rule's text would then not show a lock that is in force, and a curator could not lift it by name.
