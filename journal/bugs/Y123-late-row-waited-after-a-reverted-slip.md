# Y123: a late row waited after a reverted slip

- **Found by** a tester of the fixes, a model.
- **How it showed.** A table was emptied and put back, and its default year changed later. Every late row waited, though all rows had the first year.
- **Cause.** Since Y90, no row that had ever been deleted spoke for the first default.
- **Fix.** A row that a revert or a restore put back speaks again, if that was at once (see [Y140](Y140-late-row-got-a-slip-that-a-revert-put-back.md)). One that only an answer brought back doesn't.
- **Tests.** `late-row-waits-after-a-reverted-slip`, and `defaults.story`.
- **Cost.** The merge also reads the reverts that follow such a deletion.
