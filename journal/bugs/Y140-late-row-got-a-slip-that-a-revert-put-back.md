# Y140: a late row got a slip that a revert had put back

- **Found by** a tester of the fixes, a model.
- **How it showed.** A default of 2052 was corrected to 2025 while one row was deleted. A revert put that row back with 2052, and a late row then got 2052 unasked.
- **Cause.** Since Y123, any row that a revert had put back spoke for the first default, though it may have missed the correction. A revert also cleared the record of an earlier deletion that an answer had undone.
- **Fix.** Each deletion is judged alone. It is forgiven only if the next work on the table puts the row back, and no other was done beside those two commits. Asking only that the row be back before the new default is not enough, since the rows may be corrected first.
- **Tests.** `late-row-gets-a-slip-that-a-revert-put-back`, and four stories in `defaults.story`.
- **Cost.** A late row waits if all the rows with the first default were away while somebody wrote in that table, or changed any definition.
