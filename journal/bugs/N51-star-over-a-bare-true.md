# N51: a star over a bare `TRUE` failed with "no such column"

**Found by** the tester of the fixes to SQL, a model. It came with the fixes of N43 and N46, so no release had it.

**Cause.** SQLite calls a subquery's column `columnN` if its name would be `true` or `false`. The guard wrote the star out with the word.

**Fix.** `nameApart` gives the columns of a subquery, a view or a `WITH` the names that SQLite gives them.

**Test.** `clients/star-over-an-unnamed-true-is-refused` and `internal/query/testdata/equal_totals.txt`.

**Cost.** None is known.
