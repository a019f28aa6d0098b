# G170: a newcomer's first merge was called forged

**Found by** a long storm on an encrypted host.

**How it showed.** Ana joined away from the home, and her first commit was a merge on a side branch. `verify` then failed on every laptop.

**Cause.** [The check of side branches](I25-names-unchecked-in-clones-and-on-branches.md) looked for her key in the commit itself. A laptop lists its key before its first commit, but after a merge. No release had it.

**Fix.** It looks in the branch's head.

**Test.** `newcomers-first-merge-is-called-forged`. It shows only after a join from a stick, since any other lists the laptop on `main` at once.

**Cost.** None.
