# F1: a new row overwrote a row that was filtered out

**Found by** the tester of import and export, a model. A crew gave a new row the next number, which another crew's row had. `--update` destroyed that row.

**Cause.** `isTaken` took every row that a whole export lacks for one that had been removed on purpose.

**Fix.** The key is taken unless the import deletes its row. See [the rule](../same-row-or-column.md).

**Test.** `new-row-in-a-filtered-export-overwrites-a-hidden-row.sh`.

**Cost.** Typing a new row over an old one, under the same key, now takes `--replace`.
