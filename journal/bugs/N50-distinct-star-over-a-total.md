# N50: `SELECT DISTINCT *` over a total was refused, also in a stored view

**Found by** the tester of the fixes to SQL, a model. It came with the fix of N43, so no release had it. It showed over two columns of one name, and beside a join in brackets.

**Cause.** The guard writes the star out to give the total its collation. It gave up at a repeated name, and at brackets without a name, even if the star didn't read them.

**Fix.** A repeated column gets SQLite's name for it, such as `site:1`, and brackets get a name. If that is not enough, `spellStars` writes out only the tables that the stars read, at any depth.

**What failed.** Numbering every subquery's repeated names swapped two columns of `SELECT s.*, b.* FROM o JOIN (b JOIN s ...)`, which SQLite numbers by their order in the brackets. Those stay unnumbered, so a star over them is refused or fails with "no such column".

**What is left.** The star is still refused over six columns of one name, since SQLite names the sixth at random. So it is over brackets that repeat a name in a query with `USING` or `NATURAL`. A star over one renamed table in later brackets, as in `JOIN (bills b)`, fails with "no such column". Views of these kinds that 0.3.0 stored can't be read. `clients/distinct-star-over-a-renamed-table-in-brackets-is-refused` is the open test.

**Test.** `clients/distinct-star-over-a-total-is-refused` and `internal/query/testdata/equal_totals.txt`.

**Cost.** In such a query, a name that repeats within brackets is headed `site`, where 0.3.0 wrote `site:1`.
