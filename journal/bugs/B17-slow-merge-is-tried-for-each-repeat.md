# B17: B17: a slow merge is tried again for each repeat of its sync

**Found by** the tester of the disk and the hosts, a model.

**How it showed.** Somebody stopped and repeated a sync whose merge was slow. Each repeat cost every colleague another 45 seconds.

**Cause.** Each try queues the same commit. A rehearsal told of the one that it gave up, but did not remember it.

**Fix.** The rehearsal adds it to those that it leaves untried.

**Test.** `slow-merge-is-tried-again-for-each-repeat`.

**Cost.** None.
