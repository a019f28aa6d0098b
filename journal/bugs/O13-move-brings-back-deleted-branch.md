# O13: a move brought deleted branches back

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A laptop that had not heard of the deletion put the branch on the new home.
- **Cause.** A move counted as a loss.
- **Fix.** After a move, a branch is not put back if the new home has its head among those of deleted branches.
- **Tests.** `moved-home-brings-back-deleted-branch`.
- **Cost.** None.

## A second look

The tester of the fixes of moves and recovery, a model, found this. A drive that still had a deleted branch brought it back by becoming the home. The move is now refused if the home has deleted a branch with that head. `move-to-drive-brings-back-deleted-branch` shows the first case. See also H33.

A branch that went further at home before its deletion came back too, since the check looked only for an equal head. It now asks whether any deleted head has the drive's. Every branch has the older commits of `main`, so for a head on `main` the home's list of landings must also have the name. The test is `move-to-drive-brings-back-older-branch`.
