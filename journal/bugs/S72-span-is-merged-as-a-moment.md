# S72: a merge stored a span of time as one moment

**Found by** the tester of the fixes to imports and times, a model. One side wrote `2026-05-01 10:30-11:30` into a `TEXT` column that the other had made a `TIMESTAMP`, and the cell became 22:00. 0.3.0 does the same.

**Cause.** `rowops.Fits` took any text that `Coerce` reads as a time for one that says the same.

**Fix.** It asks `KeepsTime`, so the cell clashes as `007` does in an `INTEGER`. So does a time whose offset makes it a `DATE` of another day. Stored histories are converted as before.

**Test.** `sheets/span-is-merged-as-a-moment`.

**Cost.** Such a row waits for a curator.
