# S25: a stored view with `USING` beside `json_each` was refused

**Found by** the second tester of the late fixes to holds, files and SQL, a model. It came of the fix of S18, and no release had it. It is **partly mended**.

**Cause.** A join was written out with `ON` only if the columns of all the sources were known.

**Fix.** Those of a source that comes after all such joins need not be known, unless the query has a star.

**What remains.** A join of a text to a date, a time or a UUID is still refused with such a star, after such a source, beside brackets, or beside a subquery with two columns of one name. A shared name in a subquery's `WITH` or `json_each` is still called ambiguous. The fix of S18 stays, since a lost row is worse than a refusal. These cases have no script.

**Test.** `sheets/earlier-view-with-using-is-refused` and `internal/query/testdata/hidden_types.txt`.

**Cost.** The time was not measured.
