# R15: a row that a review of many kept was in a tangle with itself

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** One review of two branches kept a deleted row. A laptop that had had the row all along added to it, and was held in a tangle of the row with itself.

**The cause.** To tell whether an answer used a key again, the merge looked for insertions since the commits that all of the review's parents share. One old branch made the row's own insertion count.

**The fix.** It looks only since what the two sides shared in the answer's own turn (`moves/kept.go`). The commit that writes a held row again was taken for an insertion too, which seed 1797 of the simulation showed.

**Tests.** `reviews/row-kept-by-a-review-of-many-is-taken-for-another-row`.

**The cost.** Such a review's resolutions are read once more. Not measured.
