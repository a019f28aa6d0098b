# L15: a shared branch takes over a shared tag's `origin/NAME` (open)

**Found by** the tester of the nodes' and the laptop's fixes, a model.

The host takes a branch and a tag of one name, and `remoteRef` prefers the branch. The second of them should be refused. No fix was tried.

**Test.** `laptop/branch-takes-a-shared-tags-full-name`, which is expected to fail.
