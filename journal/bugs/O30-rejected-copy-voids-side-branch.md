# O30: rejecting a rescued copy voided a side branch

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** A later merge of that branch brought no rows to `main`.
- **Cause.** The rescued review branch stayed after its commit was back on its own branch, and so invited a rejection.
- **Fix.** A lander closes a rescued review branch when any shared branch gains its head. O32 has the exception for a sync.
- **Tests.** `rejecting-rescued-copy-voids-side-branch`.
- **Cost.** None.

## A second look

The tester of the latest fixes of moves and recovery, a model, found two cases in which a rejection still made a later merge drop the side branch's rows.

- The owner put the branch back with `push`, which closed no rescued branch. A push and a lander now share one rule. The test is `pushed-side-branch-stays-rescued`.
- The rejection came first, and entered `main`'s history. The rejection of rescued work that is not known to be meant for that branch is now kept under a hidden ref. It withdraws only the recovery's guess. The test is `early-rejection-voids-side-branch`.

If the commit comes back as a head of `main`, the rejection lands after all: see H54. Such a branch can't be rejected in one call with ordinary ones.
