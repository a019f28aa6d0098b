# N19: times were compared as mere text in several places

**Found by** the tester of clients and connectors, a model. It showed in `USING`, behind `CASE`, in a `UNION` and in a `CHECK`.

**Cause.** The guard saw only written comparisons, and lost a type behind `CASE`, `iif` or a branch that is NULL. A `CHECK` runs without the guard.

**Fix.** Types pass through those. The first column of a `USING`, a `NATURAL` or a compound gets the type's collation. The answers of a stored `CHECK` must not change, so a new one that would compare another spelling is refused, and old ones stay as they are. A compound whose first `SELECT` has a star still compares its text as text.

**Test.** `clients/join-using-misses-equal-times`, `clients/time-picked-by-case-compares-as-text`, `clients/check-compares-times-as-text` and `internal/query/testdata/hidden_types.txt`.

**Cost.** Not measured.
