# F82: an answer that the server had emptied stayed

**Found by** a tester of the fixes, a model. A download of only the new submissions spelled `Age` as `age`, and the next one's emptying of a false 999 was missed.

**Cause.** A row that the first download didn't have was taken to lack its answer.

**Fix.** Such a row keeps its answer in the base. The download records that some are unseen, and whether it repeated any. Each later one then judges the old rows that it has, as the first did.

**Test.** `emptied-answer-stays-after-a-respelled-heading`, and `TestAServersEmptyingIsSeenHoweverARespellingIsCutIntoNights`, which is seeded.

**Cost.** Until a download has all the old rows, each import reads the whole last download once more. If the new heading has never shown an old answer, an emptied one has the bytes of a renaming, and stays with a note.
