# Y58: a reverted column gave a new row last year's default

- **Found by** a tester of the fixes, a model.
- **How it showed.** A row was written while `year` was dropped. The revert gave it 2025, though the default had become 2026.
- **Cause.** The row was taken for one from before the column.
- **Fix.** A first default is for new rows only if a commit since the base had it. See [first-defaults.md](../first-defaults.md).
- **Tests.** `reverted-column-gives-a-new-row-last-years-default`.
- **Cost.** That of Y54.
