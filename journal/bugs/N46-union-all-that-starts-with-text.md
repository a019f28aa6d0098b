# N46: a `UNION ALL` that started with text compared its times as text

**Found by** the tester of clients and connectors, a model. 0.3.0 had it. A filter on such a column missed a stored `TIMESTAMP`, and found it with the two `SELECT`s in the other order.

**Cause.** SQLite gives the column the first `SELECT`'s collation. Since S17 the guard left a `UNION ALL` alone, and a line of `hidden_types.txt` held it to that.

**Fix.** The column keeps the type's collation in every comparison. The first `SELECT`'s result gets it too, so that `ORDER BY` and `max` heed it.

**What is left.** The collation could change the first `SELECT`'s own rows if that has `DISTINCT` or `GROUP BY`, or reads its own alias. It is not given there, nor to a star that can't be written out. Filters are then right, but the column sorts and groups as text.

**Test.** `clients/union-that-starts-with-text-compares-times-as-text` and `internal/query/testdata/text_above_times.txt`.

**Cost.** Texts in such a column that spell a time compare as that time, as they did in the other order.
