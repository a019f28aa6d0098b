# U1: an edited row took its neighbour's place

**Found by** the tester who kept a real survey, a model. The stakes 21, 31 and 41 became 31, 41 and 51, and a flag on the colony at 31 landed on the one that had been at 21.

**Cause.** Equal rows were matched first, and that match counted as sure.

**Fix.** From each row that the file lacks, the import follows the rows that may be the same correction of the one in whose place they stand. If that ends at a new row, every match on the way is a guess. Those rows are deleted and added again, so that anyone else's change to them clashes. The quick way through large files gives up if the order has changed.
We first recorded those rows as moved. That did nothing, since the merge takes a row whose cells are unchanged for untouched. We then paired each run by place, but runs overlap, and choosing among them left flags on wrong rows in 9 of 60 random files.
Three of 3,000 then still had one, where a new row and a deleted one made the places agree by chance. So a place settles a tie only if the whole run is in step, and all 3,000 pass. The test runs the first 120.

**What the first fix missed.** The tester of these fixes, a model, sorted the sheet after the correction, so that places proved nothing. `internal/files/resorted.go` gathers the rows that are alike in all but one number. If the file has them newly sorted by it, and several changed, those are guesses. If all have moved by one amount, so are the ones that look untouched.

**Still open.** If two rows only trade their numbers, a colleague's edit stays with the number. That file is byte for byte a sorted one. The only cure is to delete and add again the like rows of every sorted sheet, so that merely sorting would clash with all other work on them. `sheets/keyless-traded-values-give-edit-to-neighbour` shows it. A sorted correction that is no single amount, or that covers only part of such rows, can also leave one looking untouched.

**Test.** `sheets/keyless-edited-and-sorted-rows-are-paired-by-place`, `sheets/keyless-sorted-renumbering-gives-edit-to-neighbour`, `season/keyless-renumbering-gives-edit-to-neighbour`, `TestNoFlagLandsOnAnotherRow`, `TestAColleaguesEditClashesWithARowThatWasPairedByGuess` and `TestAShiftAmongVeryManyRowsClashes`.

**Cost.** If an edited row differs from its old self in one number, the rows are read once more, which was not measured. Dropping the first of a run of like rows and adding one at its end shows each as deleted and added. Correcting every third stake of the 34,931 ant colonies took 1.6 s in place of 0.5 s, in one run of each on a busy machine.
