# M1: a reference of several columns merged cell by cell

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** One laptop moved a sample to (marsh, 1) and another to (weir, 2). It landed at (marsh, 2), with no conflict row. Where one cell did clash, an answer mixed the two as well.

**The cause.** The merge of a row knew nothing of foreign keys.

**The fix.** If both sides changed a reference, and to different parents by the parent's collation, every cell in which they differ clashes (`merge/rows_references.go`). Those conflict rows share a subject, and a side that is taken for one is taken for all (`conflict/put_reference.go`). The row's other cells merge as before.

**Tests.** `merges/composite-reference-mixed-into-third-parent`, `merges/composite-reference-mixed-by-answer`, and the stories about references of two columns in `constraints.story`.

**The cost.** Such a clash in a review of many branches plays all turns again. Not measured.

One conflict row for the whole row would have been less code, but an answer would then drop the other side's edits of other cells.
