# H26: removing a stick dropped the crew's work

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The next sync went home without a colleague's week.
- **Cause.** The cargo was in the remote's record.
- **Fix.** `remote remove` refuses while there is cargo that no branch of the laptop has. `--force` goes on.
- **Tests.** `removing-stick-drops-crews-work`.
- **Cost.** None.

## A second look

The tester of the fixes of moves and recovery, a model, found this. Cargo on a side branch that the laptop also had was dropped, since a sync sends only the current branch. Now only the laptop's `main` excuses cargo. `removing-stick-drops-side-branch` shows it.
