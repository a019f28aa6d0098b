# M61: a row typed in beside a refill took an edit

The merge's model found it.

**How it showed.** Ann refilled the sites one number higher, and typed in a new site 1. A colleague's note about the old site 1 landed on it.

**The cause.** Only a query's rows were compared with the committed ones, so the typed row read as an edit.

**The fix.** The working set lists each committed key under which a row is inserted, and a refill compares the rows under those with the committed ones (`data/vacated`). After a refill, each such row is compared as it comes.
SQL, the page and imports all write the list. A commit leaves it in the laptop's own record of unsent commits, from where `undo` takes it back. `undo` adds the keys that one of its commits deleted and later work used again.

An import that overwrites a row edits it. But one that shrinks a table and leaves no row as it was counts as having inserted all that are left, since a file doesn't say what was deleted first.

**What failed.**

- The first fix guessed: all rows, if some were gone and none was as it was. That missed a table that was only partly emptied, and caused [M66](M66-updated-rows-taken-for-replaced.md).
- The second listed the keys that SQL deleted, and kept the guess for other writers. Emptying the table ended the list (M80), and a new type for the key made it unreadable (M78).
- Going by content was turned down. An edited row would count as replaced if a refill had added one with its old cells. A season that carries its counts over, and then corrects one of last year's, would give a tangle.

**Test.** In `merges`: `new-row-at-a-refills-old-key-takes-an-edit`, `row-typed-before-a-partial-refill-takes-an-edit`, `row-imported-before-a-refill-takes-an-edit`, `row-typed-under-a-key-that-an-import-freed-takes-an-edit`,
`row-typed-in-an-undone-commit-takes-an-edit`, `row-entered-in-other-ways-takes-an-edit-beside-a-refill` and `rows-put-back-by-a-query-stay-once`. `TestRowInsertedByAnEditorBesideARefillTakesNoEdit` covers the page's writes.

**The cost.** An inserted row is looked up in the last commit: 50,000 single `INSERT` statements took 1.5 s of processor time on a busy machine, where they took 1.3 s before. `DELETE` writes no list.
An import compares the table before and after if it shrinks that, or if the table had uncommitted changes. `undo` reads the edits that followed a deletion. Those two were not timed.
The record of unsent commits has one more optional field, which never leaves the laptop.
