# S46: a second save with typed and empty keys was asked about

**Found by** the tester of the fixes to files and SQL, a model.

An export with one new row of each kind raised a question at its next import.

**Cause.** Once an import had made up one key, all its new rows were looked for among the file's rows without a key.

**Fix.** A row that the file has unchanged under its key is compared there. If that row has been edited too, the import may still ask.

**Test.** `sheets/second-save-with-typed-and-empty-keys-is-asked-about`.

**Cost.** Not measured.
