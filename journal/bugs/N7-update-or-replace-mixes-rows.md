# N7: `UPDATE OR REPLACE` gave one row another's cells

**Found by** the tester of clients and connectors, a model. `SET id = id + 1, n = n + 1` left the first row's name with the last row's count.

**Cause.** Values are worked out from the rows as they were, and were applied to whichever row had that key by then.

**Fix.** The statement is refused if a row that it has moved would be changed again. SQLite updates that row twice, which nobody means. `SET name = lower(name)` still joins two rows, since the second update changes nothing.

**Test.** `clients/update-or-replace-mixes-two-rows` and `internal/query/testdata/moved_rows.txt`.

**Cost.** The statement keeps the moved keys in memory. The time was not measured.
