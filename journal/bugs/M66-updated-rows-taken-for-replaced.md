# M66: updated rows were taken for replaced ones (partly open)

A tester of the late fixes, a model, found it. The fix of M61 brought it in.

**How it showed.** One commit added to every row, deleted one, and copied one with `INSERT … SELECT`. A colleague's addition gave a tangle, and either answer lost a count.

**The cause.** `noteTypedRows` took a table that had shrunk, and had no row left as it was, for one that was emptied.

**The fix.** The working set lists the keys that SQL deleted, and only rows under those are compared. The guess is left for deletions that the list lacks, as [M61](M61-typed-row-beside-a-refill.md) describes.
An earlier fix kept the guess for a query that read a copy, so that one which read an archive still gave the tangle.

**Test.** `merges/additions-clash-beside-a-copied-row`, `merges/additions-clash-beside-a-row-from-an-archive` and `merges/copied-rows-merge-beside-a-deletion`.

**The cost.** As for M61.

**Still open.** The guess still gives the tangle if the row was deleted on the page, by an import or in an undone commit. Dropping the guess would let an edit land on another row, which is worse.
`merges/additions-clash-beside-an-imported-deletion-and-an-archive` shows it, and is expected to fail.
