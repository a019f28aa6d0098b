# L15: a shared branch took over a shared tag's `origin/NAME`

**Found by** the tester of the nodes' and the laptop's fixes, a model. The same query gave the tag's rows, and later the branch's.

**Cause.** A host takes a branch and a tag of one name, and the branch was preferred.

**Fix.** The name is refused as ambiguous, with both hashes. `main` and review branches still mean the branch. We weighed refusing the second of the two on the host, but a sync that is already saved can't be refused, so the reader would have needed this rule anyway.

**Test.** `laptop/branch-takes-a-shared-tags-full-name`.

**Cost.** While both exist, `origin/NAME` names neither. The tag is still `NAME` on a laptop without that branch.
