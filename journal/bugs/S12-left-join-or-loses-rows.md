# S12: `SELECT DISTINCT` with `LEFT JOIN ... ON a OR b` lost rows

**Found by** the first pass of testing, a model. With two `AND`s in the `OR` it panicked.

**Cause.** SQLite left the unused join out, and its `ON` still drove a scan of the left table.

**Fix.** Such an `OR` is kept from the scans if each of its branches could narrow down another table. Hiding every `OR` would have made `ON b.x = a.x OR b.y = a.y` read all of `b` for each row.

**What the first fix missed.** The tester of these fixes, a model, put the `OR` inside `likely()`, and before a `COLLATE`. The guard now looks through those, as SQLite's planner does.

**Test.** `sheets/sql-distinct-left-join-likely-or-loses-rows`, `sheets/sql-distinct-left-join-or-loses-rows` and `sheets/sql-distinct-left-join-or-panics`.

**Cost.** A join with such an `OR` can use no index for it. That was not measured.
