# S9: `ADD FOREIGN KEY` checked no row of a copied table

**Found by** the first pass of testing, a model. An archive with an orphan took the foreign key.

**Cause.** A foreign key is checked unless the old schema has one with the same columns, and a copy's columns have the identities of its source's.

**Fix.** The tables at both ends count too.

**Test.** `sheets/foreign-key-on-copy-is-not-checked`, and `internal/query/testdata/moved_rows.txt` for a copied parent.

**Cost.** None.
