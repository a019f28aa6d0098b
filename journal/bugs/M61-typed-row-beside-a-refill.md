# M61: a row typed in beside a refill took an edit (partly open)

The merge's model found it.

**How it showed.** Ann refilled the sites one number higher, and typed in a new site 1. A colleague's note about the old site 1 landed on it.

**The cause.** Only a query's rows were compared with the committed ones, so the typed row read as an edit.

**The fix.** After a refill, each `INSERT` of that commit is compared. So are the rows that a refill finds under keys that SQL has deleted since the last commit, which the working set lists (`query/vacated.go`).
The first fix guessed those instead: all rows, if some were gone and none was as it was. That missed a table that was only partly emptied, and caused [M66](M66-updated-rows-taken-for-replaced.md).

**Test.** `merges/new-row-at-a-refills-old-key-takes-an-edit`, `merges/row-typed-before-a-partial-refill-takes-an-edit` and `merges/rows-put-back-by-a-query-stay-once`.

**The cost.** `DELETE` and `REPLACE` write each key that they vacate to one more tree, which the commit drops. Deleting half of a million rows took 1.5 s of processor time on a busy machine, where it took 0.9 s before.

A row that was deleted on the page or by an import, or in a commit that `undo` took back, is not on the list. So the guess is still made where the list is too short for the rows that are gone (`merges/row-imported-before-a-refill-takes-an-edit`).
An `INSERT` also lists each committed key under which it types a row, whoever deleted the old one (`merges/row-typed-under-a-key-that-an-import-freed-takes-an-edit`).
That is one lookup a row: 50,000 single `INSERT` statements took 1.5 s of processor time on a busy machine, where they took 1.3 s before.

**Still open.** If a table is only partly emptied, and both the deletion and the new row come from the page, an import or an undone commit, that row still reads as an edit, as it does with no refill.
`merges/row-typed-in-an-undone-commit-takes-an-edit` shows it, and is expected to fail. Commits would have to keep the list, and the page and imports would have to write it.
