# R46. `ours` for one branch's constraint took back another branch's change

**Found by** the tester of the fixes of answers, a model. It came with the fixes of R1 and M17.

**How it showed.** Ana moved a sample to the ford, and Cy renumbered the ford past the sample's `CHECK`. The curator wrote a note about the ford, and took `ours`. The sample was back at the marsh.

**Cause.** The answer gave the ford its old key, which clashed with the note. The edit won, so the `CHECK` broke again. That conflict row belonged to no branch's turn, so its `ours` was the head, without Ana's change.

**Fix.** An edit follows a row that `ours` has moved (`conflict/turn_edits.go`). Where an edit can't follow, since it changed the key too, it still wins, and the new conflict row still shows the head as `ours`.

**Tests.** `ours-for-one-branch-drops-anothers-work-after-an-edit-by-hand`.

**Cost.** None is expected, and none was measured.

## What a later test found

**Found by** the tester of the latest fixes of answers, a model.

No edit of a key was needed. Ana added 30 to a count of 50 and Ben 40, past its `CHECK`. The curator took 5 off and answered `ours`, and the count was 50. The edit broke the constraint again, and the new conflict row's `ours` was the head.

**Fix.** `ours` for such a conflict row is refused if it would delete a row that the turns left, or give a cell another value than they did (`requireTurnsKept`). The refusal says to take the edit back, or to mend the row with SQL.

**Still open.** The answer is refused where it could go through, and a conflict row of this kind still shows the head as `ours`. The guard covers the rows that the answer puts itself, and not those that make way or follow by cascade, nor a deleted row that comes back.
Foreign keys are left out, so an orphan may still lose another branch's change. With them in, `TestRandomReviewsWithMixedDecisionsEndValid` met a refusal after a parent was deleted by hand.

**Tests.** `ours-keeps-another-branchs-addition-once-the-edit-is-taken-back` passes. Three scripts want the answer to go through, and fail at the refusal: `ours-takes-back-another-branchs-addition-after-an-edit`, `ours-drops-anothers-work-after-a-key-is-edited-by-hand` and `ours-deletes-another-branchs-new-row-after-an-edit`.

**Cost.** `ours` no longer ends every merge by itself.
