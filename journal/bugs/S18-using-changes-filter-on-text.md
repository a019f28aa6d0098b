# S18: a join by `USING` changed what a filter on text picked

**Found by** the tester of the fixes to files and SQL, a model. A `LEFT JOIN` lost a row, and a recursive query was refused. No release had this bug.

**Cause.** The fix of N19 replaced the table with a subquery, whose column had the type's collation throughout the statement.

**Fix.** The join is written with `ON`, so that only its own comparison gets the collation (`internal/query/guard/spelled.go`). Stars and the shared names are written out with it. Where that can't be done, as beside brackets, the statement is refused.
About 600 random joins gave the same rows and headings as on tables of only text, which are not rewritten. We first compared with Python's older SQLite, and wrongly copied how it fills `t.*` before a `RIGHT JOIN`.

**Test.** `sheets/sql-using-changes-filter-on-text`, `sheets/sql-using-in-recursive-query-is-refused` and `internal/query/testdata/hidden_types.txt`.

**Cost.** A few such joins must be written with `ON`, also in a stored view. The time was not measured.
