# J90: a stale deletion went to the table that had taken the name

**Found by** a tester of the fixes, a model.

**How it showed.** `sites` was renamed, and a new `sites` had one more column. A program's `DELETE` removed the new table's row unasked.

**Cause.** That a table's name had passed was guessed from all its columns' names having passed.

**Fix.** The file's header lists such tables.

**Tests.** `deletion-under-a-passed-table-name-deletes-another-row` and `deletion-under-a-passed-table-name-after-a-new-column`.

**Cost.** The header has an optional `passed_tables`. Deletions in those are asked about until `link --reloaded`.
