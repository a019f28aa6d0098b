# O13: a move brought deleted branches back

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A laptop that had not heard of the deletion put the branch on the new home.
- **Cause.** A move counted as a loss.
- **Fix.** After a move, a branch is not put back if the new home has its head among those of deleted branches.
- **Tests.** `moved-home-brings-back-deleted-branch`.
- **Cost.** None.
