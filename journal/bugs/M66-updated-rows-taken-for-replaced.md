# M66: updated rows were taken for replaced ones

A tester of the late fixes, a model, found it. The fix of M61 brought it in.

**How it showed.** One commit added to every row, deleted one, and copied one with `INSERT … SELECT`. A colleague's addition gave a tangle, and either answer lost a count.

**The cause.** `noteTypedRows` takes a table that has shrunk, and has no row left as it was, for one that was emptied. It also ran for a query that read only the table itself.

**The fix.** It runs only if the query reads a copy of the table. The rows of an emptied table can't come back from that table.

**Test.** `merges/additions-clash-beside-a-copied-row` and `merges/copied-rows-merge-beside-a-deletion`.

**The cost.** Not measured.

**Still open.** The same commit still tangles if its query reads a copy, such as an archive. The session would have to record which committed keys were inserted again.
