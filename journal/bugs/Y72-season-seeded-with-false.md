# Y72: a season that was seeded with `false` took late rows

- **Found by** a tester of the fixes, a model.
- **How it showed.** With `false`, `-1` or a `CAST` in the `INSERT`, last season's row landed in the new table.
- **Cause.** The statement's text was searched for bare literals.
- **Fix.** That search is deleted. The copy's rows say which table has the history, and late work waits in either case. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `season-seeded-with-false-takes-late-rows` and `TestWorkForEitherOfTwoTablesIsAskedAbout`.
- **Cost.** A rebuild that computes one new value for all of a column, and keeps a backup, leaves the history with the backup.
