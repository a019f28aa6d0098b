# N4: a Go call that failed still changed things

**Found by** the tester of clients and connectors, a model. A failed script left `PRAGMA foreign_keys` off, and a write stayed though the query after it failed.

**Cause.** Only the transaction was put back, and it was saved before the last query had run.

**Fix.** The pragma is put back too. After any statement that is no query, the last rows are worked out before the call saves.

**Test.** `clients/failed-script-leaves-cascades-off` and `clients/failed-query-keeps-its-write`.

**Cost.** Those rows are held in memory. A query by itself still streams.
