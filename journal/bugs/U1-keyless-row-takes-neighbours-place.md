# U1: an edited row took its neighbour's place

**Found by** the tester who kept a real survey, a model. The stakes 21, 31 and 41 became 31, 41 and 51, and a flag on the colony at 31 landed on the one that had been at 21.

**Cause.** Equal rows were matched first, and that match counted as sure.

**First fix.** From each row that the file lacks, the import follows the rows that may be the same correction of the one in whose place they stand. If that ends at a new row, every match on the way is a guess. Those rows are deleted and added again, so that anyone else's change to them clashes. The quick way through large files gives up if the order has changed.
We first recorded those rows as moved. That did nothing, since the merge takes a row whose cells are unchanged for untouched. We then paired each run by place, but runs overlap, and choosing among them left flags on wrong rows in 9 of 60 random files.
Three of 3,000 then still had one, where a new row and a deleted one made the places agree by chance. So a place settles a tie only if the whole run is in step, and all 3,000 pass. The test runs the first 120.

**What the first fix missed.** The tester of these fixes, a model, sorted the sheet after the correction, and had two rows trade their numbers.

**Fix.** [One rule](../rows-without-a-key.md) replaced the search for shifts. Rows that have taken the places of rows like them are guesses. Its first form trusted a pair that had left its series, which seed 82 of the random test showed. It then passed 2,000 seeds.

**Test.** `sheets/keyless-traded-values-give-edit-to-neighbour`, `TestOnlyARowThatKeepsItsValuesTakesAColleaguesEdit`, `sheets/keyless-edited-and-sorted-rows-are-paired-by-place`, `sheets/keyless-sorted-renumbering-gives-edit-to-neighbour`, `season/keyless-renumbering-gives-edit-to-neighbour`, `TestNoFlagLandsOnAnotherRow`, `TestAColleaguesEditClashesWithARowThatWasPairedByGuess` and `TestAShiftAmongVeryManyRowsClashes`.

**Cost.** Like rows that were only sorted among themselves count as changed, and clash with others' edits. The rest is in the account of the rule.
