# S25: a stored view with `USING` beside `json_each` was refused

**Found by** the second tester of the late fixes to holds, files and SQL, a model. It came of the fix of S18, and no release had it. It is **partly mended**.

**Cause.** A join was written out with `ON` only if the columns of all the sources were known.

**Fix.** The guard knows the columns of `json_each`, `json_tree` and `generate_series`. It drops brackets around the first tables, as SQLite does, and takes named brackets for one source.

**What remains.** A join of a text to a date, a time or a UUID is still refused within named brackets, beside later ones without a name, and beside a subquery with two columns of one name. A shared name in a subquery's `WITH` is still called ambiguous. Each needs names that the query doesn't have. The fix of S18 stays, since a lost row is worse than a refusal. `sheets/sql-using-within-named-brackets-is-refused` shows the first.

**Test.** `sheets/earlier-view-with-using-is-refused` and `internal/query/testdata/hidden_types.txt`.

**Cost.** The time was not measured.
