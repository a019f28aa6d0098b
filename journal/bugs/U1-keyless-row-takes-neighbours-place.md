# U1: an edited row took its neighbour's place

**Found by** the tester who kept a real survey, a model. The stakes 21, 31 and 41 became 31, 41 and 51, and a flag on the colony at 31 landed on the one that had been at 21.

**Cause.** Equal rows were matched first, and that match counted as sure.

**Fix.** From each row that the file lacks, the import follows the rows that may be edits of the one in whose place they stand. If that ends at a new row, the whole run is paired by place, as a guess. The quick way through large files gives up if the order has changed.
We first kept the equal matches and only moved their hidden keys. That did nothing, since the merge takes a row whose cells are unchanged for untouched.
Rows that only trade values, with none added or removed, are the same file as a sorted one, and change nothing.

**Test.** `season/keyless-renumbering-gives-edit-to-neighbour`, `TestAColleaguesEditClashesWithARowThatWasPairedByGuess` and `TestAShiftAmongVeryManyRowsClashes`.

**Cost.** Dropping the first of a run of like rows and adding one at its end shows as an edit of each. The time was not measured.
