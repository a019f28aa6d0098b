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

**What failed.** I first refused `ours` wherever it would take back what the turns had left. That missed orphans and rows that made way, and `ours` no longer ended every merge.

**Fix.** A conflict row without a turn has the outcome of the turns as its `ours`, in place of the head (`conflict/sides.go`). That answer can then undo only edits by hand, which it names. The guard is deleted.
`theirs` and `base` are refused there, since they stood for whichever branch came last. An undone edit may have been all that mended a turn's conflict, so the turns are played again if the answer breaks anything.
An addition by hand no longer clashes with an answer at all: see [R1](R1-answer-drops-edit-by-hand.md).

**Tests.** `ours-takes-back-another-branchs-addition-after-an-edit`, `ours-drops-anothers-work-after-a-key-is-edited-by-hand`, `ours-deletes-another-branchs-new-row-after-an-edit`, the last stories of `merge/testdata/edits.story`,
and `TestOursEndsAReviewAfterAnyEditsByHand`.

**Cost.** Such an answer may play the turns once more. That was not measured. Its conflict row is still listed under the last branch.
