# O30: rejecting a rescued copy voided a side branch

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** A later merge of that branch brought no rows to `main`.
- **Cause.** The rescued review branch stayed after its commit was back on its own branch, and so invited a rejection.
- **Fix.** A lander closes a rescued review branch when any shared branch gains its head. O32 has the exception for a sync.
- **Tests.** `rejecting-rescued-copy-voids-side-branch`.
- **Cost.** None.

A rejection that comes before the owner has put the branch back still counts as a rejection of that commit.

## What is open

The tester of the latest fixes of moves and recovery, a model, found two cases in which a rejection still makes a later merge drop the side branch's rows in silence. In `pushed-side-branch-stays-rescued`, the owner puts the branch back with `push`, which closes no rescued branch. In `early-rejection-voids-side-branch`, the rejection comes first. Version 0.3.0 has both.
