# W83: a value went to another row after a script deleted rows and added them under other keys

**Found by** a tester of the page, a model, as the last case of [W3](W3-values-land-elsewhere.md). A script deleted rows 2 and 3, and inserted each under the other's key. A value that was being typed for one was saved in the other, unless a column `name` told them apart.

**Cause.** A commit didn't say whether a row was updated, or was deleted and typed in again.

**Fix.** An `INSERT` or `REPLACE` that types a row in under a committed key marks the table, with field 71. If there is such a mark since a row was seen, the page knows that row only if all its cells are as they were.
For a row that was never committed, each key that SQL deletes counts as a departure, also if the same script fills it again (see [W81](W81-deletion-makes-new-rows-strangers.md)). The merge doesn't read the mark.

**Tests.** `internal/ui/e2e/script-retypes-rows-under-other-keys.test.js`, and `TestAnEditGoesOnlyToTheRowThatWasSeen`.

**Cost.** Such a commit has one more field, which format 4 already allows for. The mark is for the whole table, so after a colleague's `REPLACE`, a value for any row that has changed too is refused until its cell is clicked.

**What would not do.** Comparing cells can't tell a trade of keys from a note that was moved to the next row ([W30](W30-value-follows-a-note.md)).

**What still counts as an edit.** An import that swaps two rows' keys changes their cells, and so does the revert of such a script. Releases up to 0.3.0 wrote no mark. The check of a `name` that goes to another key stays for those.
`internal/ui/e2e/open.test.js` shows the import and the revert, marked as expected to fail. An import could set the mark too, but each one that edits rows would then have values for those rows refused. That was not tried.
Rows that were never committed are safe from imports ([W85](W85-import-renumbered-new-rows.md)).
