# R46. `ours` for one branch's constraint took back another branch's change

**Found by** the tester of the fixes of answers, a model. It came with the fixes of R1 and M17.

**How it showed.** Ana moved a sample to the ford, and Cy renumbered the ford past the sample's `CHECK`. The curator wrote a note about the ford, and took `ours`. The sample was back at the marsh.

**Cause.** The answer gave the ford its old key, which clashed with the note. The edit won, so the `CHECK` broke again. That conflict row belonged to no branch's turn, so its `ours` was the head, without Ana's change.

**Fix.** An edit follows a row that `ours` has moved (`conflict/turn_edits.go`). Where an edit can't follow, since it changed the key too, it still wins, and the new conflict row still shows the head as `ours`.

**Tests.** `ours-for-one-branch-drops-anothers-work-after-an-edit-by-hand`.

**Cost.** None is expected, and none was measured.
