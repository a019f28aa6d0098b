# J10: a column that was made again forgot what was refreshed in it

**Found by** the tester of linked files, a model.

**How it showed.** A stale 6 overwrote Ben's 7.

**Cause.** A spot names its column by ID, while a refresh matches columns by name too.

**Fix.** The header lists such a column's earlier IDs. Naming spots by the column's name would have lost them at each rename, and in every file of 0.5.0.

**Test.** `remade-column-forgets-what-was-refreshed`.

**Cost.** None.
