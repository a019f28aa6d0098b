# B104: a kept column had a reverted addition

- **Found by** the tester of the core under faults, a model.
- **How it showed.** As in B59, but the stale laptop dropped the column. A dropped table had the same fault.
- **Cause.** Only the deletions of rows had [echoes](../echoes-of-a-deletion.md).
- **Fix.** Drops have them too. A column's cell takes an echo's value only if the drop found that very value, and the cell still holds what the keeper heard. A table's echo is merged in if it has the whole table as the dropper knew it.
- **Tests.** `kept-column-has-a-reverted-addition`, `kept-column-lacks-what-was-reverted-in-other-rows` and `kept-table-lacks-what-was-reverted-in-other-rows`.
- **Cost.** A merge in which a dropped column clashes reads the table twice more for each laptop that merged the drop. That was not measured.
