# S64: without a key, a row that is typed over another takes a colleague's edit (partly mended)

- **Found by** a model that checked the manual's caveats on the program.
- **How it showed.** A colony of 2026 was typed over one of 1977, in the middle of a sheet. A colleague's flag on the old colony landed on the new one. 0.3.0 does the same.
- **Cause.** Such a file is also the correction of one cell, and was taken for that.
- **Fix.** A row with another date is a guess, and clashes with anyone else's change to it. A date is known by its type or by an English word in its column's name (`internal/files/when.go`).
- **Still open.** A row that differs in any other single cell is taken for a correction. To make that clash too was tried before, and broke the promise that different cells of one row merge. [The account of the rule](../rows-without-a-key.md#what-cant-be-mended) has more.
- **Tests.** `keyless-row-typed-over-takes-edit` and `TestARowWithAnotherDateMayBeAnother` pass. `keyless-row-typed-over-with-another-number-takes-edit` is expected to fail.
- **Cost.** A date that is corrected through a file makes a colleague's change to that row wait.
