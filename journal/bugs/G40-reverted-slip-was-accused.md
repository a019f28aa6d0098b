# G40: `verify --merges` accused a slip that had been reverted

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** Mal passed `most-rows` and reverted that before she synced. After a restore, one move put back that and her later small syncs, and `verify --merges` named both the slip and the revert.
- **Cause.** A commit that was a breach by itself was paired with a move that was one only as a sum. Nothing asked whether the commit's rows had survived.
- **Fix.** A commit answers only for the rows that the move leaves changed, and that it was the last to write.
- **Tests.** `verify-accuses-a-slip-that-was-reverted`.
- **Cost.** A true breach of `most-rows` is missed if later commits of the same move write enough of its rows again. Time was not measured.
