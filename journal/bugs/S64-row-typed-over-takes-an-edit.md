# S64: without a key, a row that is typed over another takes a colleague's edit (open)

- **Found by** a model that checked the manual's caveats on the program.
- **How it showed.** A colony of 2026 was typed over one of 1977, in the middle of a sheet. A colleague's flag on the old colony landed on the new one. 0.3.0 does the same.
- **Cause.** Such a file is also the correction of one cell, and is taken for that. [The account of the rule](../rows-without-a-key.md#what-cant-be-mended) says why, and what was tried.
- **Tests.** `keyless-row-typed-over-takes-edit`, which is expected to fail.
