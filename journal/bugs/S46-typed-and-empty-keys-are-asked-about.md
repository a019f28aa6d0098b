# S46: a second save with typed and empty keys was asked about

**Found by** the tester of the fixes to files and SQL, a model.

An export with one new row of each kind raised a question at its next import.

**Cause.** Once an import had made up one key, all its new rows were looked for among the file's rows without a key.

**Fix.** A row whose key the file gives is compared under that key. The first fix did so only for an unchanged row, which left [S66](S66-edited-typed-row-is-asked-about.md).

**Test.** `sheets/second-save-with-typed-and-empty-keys-is-asked-about`.

**Cost.** Not measured.
