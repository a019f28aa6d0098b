# N19: times were compared as mere text in several places

**Found by** the tester of clients and connectors, a model. It showed in `USING`, behind `CASE`, in a `UNION` and in a `CHECK`.

**Cause.** The guard saw only written comparisons, and lost a type behind `CASE`, `iif` or a branch that is NULL. A `CHECK` runs without the guard.

**Fix.** Types pass through those. The comparison that a `USING`, a `NATURAL` or a compound implies gets the type's collation. The answers of a stored `CHECK` must not change, so a new one that would compare another spelling is refused, and old ones stay as they are.

**What the first fix missed.** The tester of these fixes, a model, found a star in a compound, a join beside brackets, and a constant inside `coalesce` in a `CHECK`. The star is now written out, and the other two are refused. The first fix also caused S17 and S18.

**Test.** `sheets/sql-compound-with-star-misses-equal-times`, `sheets/sql-using-beside-brackets-misses-equal-times`, `sheets/check-compares-default-time-as-text`, `clients/join-using-misses-equal-times`, `clients/time-picked-by-case-compares-as-text`, `clients/check-compares-times-as-text` and `internal/query/testdata/hidden_types.txt`.

**Cost.** Not measured.
