# M91. An offline child followed an answer to an unrelated row

**Found by** the tester of the fixes of the review and of an index's fold, a model. 0.3.0 has it too.

**How it showed.** In one commit the office deleted sample (weir, 1), and added an unrelated (weir, 2). Ben moved the first to the marsh. Cy pulled, and added a jar to (weir, 2) offline. The curator took `theirs`. Cy's sync then gave his jar to (marsh, 1), with no conflict row. It took `ON UPDATE CASCADE`. It also showed if the office moved the row and Ben added the other.

**Cause.** The fix of [M85](M85-child-of-a-loosely-guessed-row.md) refuses a side only if the working set has children. Otherwise the answer was recorded as a move from our row to the chosen one, and later merges followed it.

**Fix.** A side of a `record.UnlikeRows` conflict records a new row, and no move (`mayBeAnotherRow` in `conflict/put_rows.go`). The jar then has a conflict row. A `value` still records the move.

**Test.** `merges/offline-child-follows-an-answer-to-an-unlike-row`. In 48 stories near it, the only change was that such a jar waits.

**Cost.** The offline child waits for a review even if the guess was right. Moves that earlier answers recorded are still followed. No time was measured.
