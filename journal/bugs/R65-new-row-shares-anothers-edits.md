# R65. A new row shared its edits with a renumbered one

**Found by** the tester of the fixes of answers, a model.

A curator renumbered a row in an open merge, and entered another under its old key. Answers then passed over the renumbered row. In R66 she renumbered a new row, and `theirs` dropped a column with what she had typed there.

**Cause.** The list of edits names a row by its key in the merged tables, and a new row by its present key. The two could be one entry, and a new row's entries stayed behind when it moved.

**Fix.** Rows that the merged tables lack are listed apart from the others. Their entries move with them, by hand or by an answer.

**Tests.** `ours-empties-a-misfit-in-a-row-whose-old-key-is-used-again`, `their-default-passes-over-a-row-whose-old-key-is-used-again`, `their-drop-takes-a-value-of-a-new-row-that-was-renumbered`, and a story in `edits.story`.

**Cost.** One look-up for each row that moves in an open merge. Not measured.
