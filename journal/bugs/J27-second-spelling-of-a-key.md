# J27: in a large table, a second spelling of a key replaced its row

**Found by** the tester of linked files, a model. A new reading whose time was spelled with a space passed the file's `UNIQUE`, and the sync deleted the old reading.

**Cause.** A table of over 100,000 rows was not compared, and its log alone looked like a `REPLACE`.

**Fix.** That of [I5](I5-unlogged-edit-in-a-large-table.md).

**Test.** `second-spelling-of-a-key-replaces-a-row.sh`.

**Cost.** As for I5.
