# I35: a merge that never ended stopped every sync

**Found by** the project's own account of [deadly entries](../deadly-entries.md), and scripted by the tester of size and bad links, a model.

**How it showed.** One saved entry met a costly `CHECK`. Every later sync began that merge anew, and none got up to date.

**Cause.** A sync waits for all small entries before it, and "small" counts rows, not time.

**Fix.** The merge of a small entry is given up once it has kept others waiting for 45 s. It then waits as `.untried`, like one that ran out of memory. Seconds are counted one by one, which answers the old objection that a closed lid looks like a slow merge. Building the shared head doesn't count, nor does the owner's time while nobody else has sent work. At first both scripts still failed, since the check of constraints never looked at its context.

A bound on the second process's CPU time would have missed a laptop that was landing already, and a Go program. Treating the entry as a large one would spare the curator, but each later sync would pay the wait again unless the queue recorded it.

**Test.** `merge-that-never-ends-stops-every-sync`, `slow-merge-of-a-laptop-that-stays-stops-every-sync` and `TestAMergeIsGivenUpOnlyOnceOthersHaveWaitedLong`.

**Cost.** On a slow lander, an honest merge of over 45 s waits for a curator, who then gets the same tables. A loop that never looks at its context is still not stopped.
