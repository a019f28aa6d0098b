# G129: a laptop uploaded values of a column that it knew to be private

- **Found by** the tester of the guards' fixes, a model.
- **How it showed.** A value was committed on a side branch. The laptop then synced `main`, where its column had become private. The branch's sync sent it in the clear.
- **Cause.** Only a commit was checked, and no sync or push.
- **Fix.** Every sync and push makes the commit's check again for its unsent commits, against the survey's `main`. It refuses, and says to undo them and make the column private on that branch too. Before it refuses work for the home it fetches, since the sealing may have been reverted. A sealing that waits for review refuses nothing. [The first fix](Cav57-late-values-sent-in-the-clear.md) wrote the commits again, and was taken out.
- **Tests.** `older-branch-uploads-what-it-knows-to-be-private` and `refused-plain-value-goes-on-sealed`.
- **Cost.** That branch is not saved until somebody has taken the way on. Both branches have then sealed the older cells, so those clash when they are merged. So does an undone addition with another's.
- **What failed.** Exporting the undone rows, merging `main` and importing them would have avoided those clashes. But an import takes only what was edited since the export, so it brought nothing.

## G161

A commit that couldn't be taken back was still sent, since a refusal would have left no way to save the branch. The developer of this fix, a model, showed that with `copied-folder-sends-what-it-knows-to-be-private` and `plain-value-under-a-new-key-is-sent`. [Sealing late values](../late-values.md) has ended it, and replaced this refusal.
