# K1: a held row was lost when its review branch got a sync in the same batch

- **Found by** the tester of the core, a model.
- **How it showed.** Ines synced a review branch, and Ana's next clash fell in the same batch. Ana's row was taken out of `main`, and was on no branch.
- **Cause.** A sync could name a review branch as its shared branch. That branch then had two writers in one batch, and the later one won.
- **Fix.** A review branch is never a lane of a batch, and `sync` refuses one. An entry that names one, as a put-back does, only advances it or takes a free name. Besides, every batch is checked before its swap: its branches must reach all that they did, and all the work that it decides. If not, the entry at fault waits whole.
- **Tests.** `sync-onto-review-branch-drops-held-row`, and `TestBatchThatWouldDropSavedWorkFailsItsCheck`.
- **Cost.** One more walk of the graph for each batch, not measured. A program that synced a review branch must review it instead.
