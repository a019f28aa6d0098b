# R44. Deleting a row by hand barred an answer about one that looked alike

**Found by** the tester of the fixes of answers, a model. It was a regression from the fix of [R1](R1-answer-drops-edit-by-hand.md).

**How it showed.** In a review of many, the curator deleted trap 4 with SQL. Taking their deletion of trap 3, which had the same values, was refused as "edited by hand".

**Cause.** Edits are merged with the outcome of the answers. A merge clashes where each side deletes another of two equal rows, since each may have meant to keep one. Any clash refused the answer.

**Fix.** One curator made both deletions, so both stand (`conflict/turn_edits.go`).

**What went wrong first.** The story "edits by hand and earlier decisions outlast later ones" showed this when R1 was fixed, and one of its rows was changed so that it passed. That row is as it was again.

**Tests.** That story in `merge/testdata/reviews.story`, and `deletion-by-hand-bars-an-answer-about-a-row-that-looks-alike`.

**Cost.** None is expected, and none was measured.
