# Y65: a late row landed in a season that was copied and cleared

- **Found by** the developer of the fixes for copied tables, a model.
- **How it showed.** The office copied `covers` whole, and cleared the copy. A row of last season landed in it, unasked.
- **Cause.** A whole copy was taken for a rebuild, though a new season can be written in just the same way.
- **Fix.** While the original is kept, late work clashes, and the conflict names both tables. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `late-row-lands-in-a-season-that-was-copied-and-cleared`, `late-work-is-put-in-the-season-that-was-kept`, `landed-row-passes-to-a-season-that-is-synced-late` and `TestWorkForEitherOfTwoTablesIsAskedAbout`.
- **Cost.** Late work beside a rebuild's backup waits for one answer. Work that belongs in the other table is moved with SQL.
