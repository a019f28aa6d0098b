# R66. A new row lost its edits when it was renumbered

**Found by** the tester of the fixes of answers, a model.

`theirs` dropped a column with a note that the curator had typed in a new row, once she had corrected its key. [R65](R65-new-row-shares-anothers-edits.md) has the cause, the fix, the tests and the cost.
