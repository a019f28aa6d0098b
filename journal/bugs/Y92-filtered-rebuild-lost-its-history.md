# Y92: a filtered rebuild lost its history

- **Found by** a tester of the fixes, a model.
- **How it showed.** A rebuild with `WHERE NOT is_test` left the history with the backup.
- **Cause.** A column with a single value was taken for one that had been reset.
- **Fix.** It is not, if each copied row had that value under the same key. That can't be shown in a table without a key.
- **Tests.** `filtered-rebuild-loses-its-history`.
- **Cost.** One lookup for each row of such a copy.
