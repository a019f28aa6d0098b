# N49: a `UNION` that started with a computed text compared its times as text

**Found by** the tester of the fixes to SQL, a model. 0.3.0 had it. With `datetime(began, '+7 days')` above a `TIMESTAMP`, a filter on that column missed a stored time.

**Cause.** The fix of N46 knew only constants in quotes and `TEXT` columns as plain text.

**Fix.** The result of a function, a `CASE`, `||`, `->>` or a `CAST` of text or a time counts too. One that has a collation of its own, such as `NOCASE`, keeps it.

**What is left.** What N46 left holds here too: after a first `SELECT` with `DISTINCT` or `GROUP BY`, or one that reads its own alias, the column sorts and groups as text. A `CAST` of a number or of an unknown column is not taken for plain text.

**Test.** `clients/union-that-starts-with-a-computed-time-misses-times` and `internal/query/testdata/text_above_times.txt`.

**Cost.** Computed texts in such a column that spell a time compare as that time, as they did in the other order.
