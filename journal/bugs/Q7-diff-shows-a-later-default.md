# Q7: a diff showed a default that no row had

**Found by** the tester of SQL and the clients, a model.

**How it showed.** A column was added with the default `'kick net'`, which later became `'grab'`. A diff across both listed every row as `'grab' -> 'kick net'`, and hid the rows that had been set to `'grab'`.

**Cause.** A delta converts older rows with the column's present default.

**Fix.** If a new column's default has changed since it was added, the diff compares with NULL. The notes advised the first default, but the diff would then name the default `'grab'` and list no row, as if all had that.

**Test.** `diff-shows-a-default-that-no-row-had`.

**Cost.** Such a diff builds both snapshots.
