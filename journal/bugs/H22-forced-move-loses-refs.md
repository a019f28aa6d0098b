# H22: a forced move left out tags and side branches

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A new clone lacked a tag and a branch that the curator's laptop had.
- **Cause.** A forced move copied nothing.
- **Fix.** It pushes all that the laptop last saw on the old home. What has diverged, and queued work that it had fetched, goes with the next sync.
- **Tests.** `forced-move-loses-tag-and-branch`.
- **Cost.** None.

[Moving the home](../moving-the-home.md) has the design.

## A second look

The tester of the fixes of moves and recovery, a model, found this. A drive's own tag kept the name of a shared one after a forced move. A move now refuses a host that has one of the home's tags on another commit. `forced-move-changes-a-shared-tag` shows it.
