# N18: an `UPDATE` passed over rows that its own cascade had moved

**Found by** the tester of clients and connectors, a model. It could also write an old reference back over the cascade.

**Cause.** Targets and values are worked out before the statement writes.

**Fix.** The writer keeps track of where actions take the rows of that table, and the statement follows them. A value that would undo an action is refused. Other values are still worked out from the row as it was found.

**Test.** `clients/update-skips-rows-that-its-cascade-moved`, `clients/update-undoes-its-own-cascade` and `internal/query/testdata/moved_rows.txt`.

**Cost.** The moved keys are kept in memory. The time was not measured.
