# X54: a move to an older copy was refused if a branch had been deleted

**Found by** a tester of the fixes, a model.

**How it showed.** The move said that the copy had work which the home had not taken, and its advice changed nothing.

**Cause.** A side branch was compared only with the home's branch of that name.

**Fix.** If the home has no such branch, any of its refs may have the work, a deleted head too. The move then deletes the branch on the new home.

**Test.** `move-to-a-copy-with-a-deleted-branch-is-refused`.

**Cost.** One more read of the manifest in a move, and a swap if there is such a branch.
