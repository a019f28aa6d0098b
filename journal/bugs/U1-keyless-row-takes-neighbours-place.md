# U1: an edited row took its neighbour's place

**Found by** the tester who kept a real survey, a model. The stakes 21, 31 and 41 became 31, 41 and 51, and a flag on the colony at 31 landed on the one that had been at 21.

**Cause.** Equal rows were matched first, and that match counted as sure.

**Fix.** From each row that the file lacks, the import follows the rows that may be the same correction of the one in whose place they stand. If that ends at a new row, every match on the way is a guess. Those rows are deleted and added again, so that anyone else's change to them clashes. The quick way through large files gives up if the order has changed.
We first recorded those rows as moved. That did nothing, since the merge takes a row whose cells are unchanged for untouched. We then paired each run by place, but runs overlap, and choosing among them left flags on wrong rows in 9 of 60 random files.
Three of 3,000 then still had one, where a new row and a deleted one made the places agree by chance. So a place settles a tie only if the whole run is in step, and all 3,000 pass. The test runs the first 120. Rows that only trade values, with none added or removed, are the same file as a sorted one, and change nothing.

**Test.** `season/keyless-renumbering-gives-edit-to-neighbour`, `TestNoFlagLandsOnAnotherRow`, `TestAColleaguesEditClashesWithARowThatWasPairedByGuess` and `TestAShiftAmongVeryManyRowsClashes`.

**Cost.** Dropping the first of a run of like rows and adding one at its end shows each as deleted and added. Correcting every third stake of the 34,931 ant colonies took 1.6 s in place of 0.5 s, in one run of each on a busy machine.
