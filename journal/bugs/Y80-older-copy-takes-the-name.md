# Y80: late work followed a table that an older copy had replaced

- **Found by** the developer of the fixes for copied tables, a model.
- **How it showed.** Ana had heard of a copy, but not that it took its original's name. Her row landed in the backup, unasked.
- **Cause.** The merge looked for copies only in the commits since the base.
- **Fix.** Where a table's name has passed to another, it looks in all the history.
- **Tests.** `late-work-follows-a-table-that-an-older-copy-replaced`.
- **Cost.** Such a merge reads the records of all commits that copied a table.
