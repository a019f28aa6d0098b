# O30: rejecting a rescued copy voided a side branch

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** A later merge of that branch brought no rows to `main`.
- **Cause.** The rescued review branch stayed after its commit was back on its own branch, and so invited a rejection.
- **Fix.** A lander closes a rescued review branch when any shared branch gains its head.
- **Tests.** `rejecting-rescued-copy-voids-side-branch`.
- **Cost.** None.

A rejection that comes before the owner has put the branch back still counts as a rejection of that commit.
