# S17: a `UNION` of text and dates renamed its column

**Found by** the tester of the fixes to files and SQL, a model. A view's column `day` became `o.day`. No release had this bug.

**Cause.** The fix of N19 put a `COLLATE` on the column, and the rewrite then named it by its whole text. SQLite names a bare column by its name.

**Fix.** A rewritten column keeps its name. A `UNION ALL` compares nothing, so it is no longer rewritten.

**Test.** `sheets/sql-union-renames-its-text-column` and `internal/query/testdata/hidden_types.txt`.

**Cost.** Not measured.
