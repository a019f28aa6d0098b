# N20: `trail_diff` took a NULL revision for `HEAD`

**Found by** the tester of clients and connectors, a model. A query over every commit and its parent said that the first commit had deleted every row.

**Cause.** A function's table got NULL both for a NULL argument and for one that was left out.

**Fix.** A function of NULL has no rows, as SQLite's `json_each(NULL)` has none. Refusing it would have failed that query at the first commit.

**Test.** `clients/diff-of-null-revision-invents-deletions`.

**Cost.** A query that passed NULL for the default must leave the argument out.
