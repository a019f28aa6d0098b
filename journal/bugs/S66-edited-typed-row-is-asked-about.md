# S66: a second save that edited a row with a typed key was asked about

**Found by** the fixer of imports, a model, from what [S46](S46-typed-and-empty-keys-are-asked-about.md) had left. An export had gained a row with a typed key and one without. Correcting the first raised a question at the next import. No release had it.

**Cause.** A row counted as having its key in the file only if it was unchanged.

**Fix.** If the file has a key that its base lacks, somebody typed it, and the row is compared there.

**Test.** `sheets/second-save-with-an-edited-typed-row-is-asked-about`.

**Cost.** One more look-up for each such row.
