# M85. An answer gave a child to an unrelated row

**Found by** the merge's model, at seed 80056876. 0.3.0 has it too.

**How it showed.** In one commit Ana deleted sample (weir, 1), and added (weir, 2), which then got a jar. Ben moved the first to the marsh. The conflict row showed the two samples as the sides of one row, and `theirs` gave the jar to Ben's.

**Cause.** Where a row would otherwise live on under two keys, a new row is guessed to be it even if only the start of their keys is alike. An answer then took that row's children along, as it does for a recorded move.

**Fix.** Such a conflict has the subject `record.UnlikeRows`. A side that would move children is refused there (`refuseGuessedParent` in `conflict/put_rows.go`). `both` keeps the two rows, and a `value` makes them one.

**What I rejected.** Without the guess, a row that really was typed in again is there twice after `theirs`. If the children are left as orphans, `resolve --theirs` deletes them.

**Tests.** `merges/answer-gives-a-child-to-an-unlike-row`, and the story in the model's `found.txt`.

**Cost.** `resolve --theirs` is refused in that case even if the guess is right. No time was measured.
