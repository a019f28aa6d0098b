# M66: updated rows were taken for replaced ones

A tester of the late fixes, a model, found it. The first fix of M61 brought it in.

**How it showed.** One commit added to every row, deleted one, and copied one with `INSERT … SELECT`. A colleague's addition gave a tangle, and either answer lost a count.

**The cause.** A refill took a table that had shrunk, and had no row left as it was, for one that was emptied.

**The fix.** Every writer lists the committed keys under which it inserts a row, and a refill compares only those, as [M61](M61-typed-row-beside-a-refill.md) describes. So the refill's guess is gone.
Two earlier fixes kept it: one for a query that read a copy, and one for rows that were deleted on the page, by an import or in an undone commit.

**Test.** In `merges`: `additions-clash-beside-a-copied-row`, `additions-clash-beside-a-row-from-an-archive`, `additions-clash-beside-an-imported-deletion-and-an-archive`, `updated-rows-merge-beside-a-deletion-and-an-archive` and `copied-rows-merge-beside-a-deletion`.
The third could not have passed as it was first written. Its file had only the keys, so the import emptied the counts that the script went on to expect. The file now has the counts.

**The cost.** As for M61. If one import both shrinks a table and changes every row that is left, a refill in the same commit still takes those for new rows.
