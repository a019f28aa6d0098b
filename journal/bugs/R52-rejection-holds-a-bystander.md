# R52: a rejection on a side branch held a bystander's sync

The tester of the core, a model, found it.

**How it showed.** A rejected sync of `lab` had merged `main`. Ana, who had only settled a clash of her own, then had her sync of `main` held over rows that she never touched.

**The cause.** A side that showed any rejected commit, here `main`'s own, had the rows of all of them disputed.

**The fix.** Only the commits that the side shows are disputed, and of the others only the places that it has decided about.

**Test.** `reviews/rejection-on-side-branch-holds-a-bystanders-sync`.

**The cost.** Not measured.

The rejection still takes the merged commits of `main` out of `lab`, and a later merge into `main` asks about them. Nothing in a commit says which branch it was made for, so they can't be told from a private branch that the rejected sync brought.

`reviews/rejection-on-side-branch-takes-out-merged-main` shows that, and is expected to fail.

## Since 0.5.0

It went with its feature: see [one judge](../one-judge.md).
