# S13: `SELECT *` with `USING` hid its columns' types

**Found by** the first pass of testing, a model. `rained = 'true'` matched nothing there, and in `RETURNING` and upserts.

**Cause.** The guard gave up on a star over a join with shared columns. `RETURNING` and upserts read their row through functions, whose types it did not know.

**Fix.** The guard works out such a star as SQLite does, and those calls carry their column's name and kind.

**What the first fix missed.** The tester of these fixes, a model, put the join in brackets, with an alias. The guard now looks into those, and knows that SQLite puts the shared columns first there. It gave up on brackets within brackets, until a join in brackets became a source like any other.

**Test.** `TestAStarOverBracketsKeepsEachTypeInItsPlace`, `sheets/sql-star-over-nested-brackets-hides-types`, `sheets/sql-using-in-brackets-hides-column-types`, `sheets/sql-using-hides-column-types`, `sheets/sql-upsert-compares-boolean-with-text` and `internal/query/testdata/hidden_types.txt`.

**Cost.** Not measured.
