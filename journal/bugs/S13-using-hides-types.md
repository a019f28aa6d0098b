# S13: `SELECT *` with `USING` hid its columns' types

**Found by** the first pass of testing, a model. `rained = 'true'` matched nothing there, and in `RETURNING` and upserts.

**Cause.** The guard gave up on a star over a join with shared columns. `RETURNING` and upserts read their row through functions, whose types it did not know.

**Fix.** The guard works out such a star as SQLite does, and those calls carry their column's name and kind. A join with `USING` that is in brackets after another table, or has an alias, is still not looked into.

**Test.** `sheets/sql-using-hides-column-types`, `sheets/sql-upsert-compares-boolean-with-text` and `internal/query/testdata/hidden_types.txt`.

**Cost.** Not measured.
