# G132: a source didn't know a column that had been sealed

**Found by** the tester of the clients, a model. After `ALTER TABLE`, a moved question or a dropped table brought its answers in the clear.

**Cause.** Secrets were learnt only from the types that downloads had recorded.

**Fix.** A heading is private if its column is, by that column's ID, now or when it was dropped. The first try missed a column that was sealed and dropped between two downloads. See [the rule](../what-a-download-says.md).

**Test.** `source-forgets-a-column-sealed-by-alter.sh`, `source-forgets-a-sealed-column-that-was-dropped.sh` and `dropped-table-forgets-a-column-sealed-by-alter.sh`.

**Cost.** Each import of a source reads the catalogs of the commits that changed a schema.
