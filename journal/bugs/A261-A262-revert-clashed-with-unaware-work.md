# A261 and A262: a revert clashed with work that had not heard of the slip

The tester of the merge's fixes, a model, found them. They came with the fix of [A176](A176-revert-took-off-a-slip-that-was-subtracted.md).

**How they showed.** Bob took 1 off a count, and Ann, who had not heard, added 140. Her revert of that clashed, and `add` was refused (A262). If a row of her commit waited, the revert was refused outright (A261).

**The cause.** Any subtraction that the reverted commit lacked was taken for a possible correction of it.

**The fix.** Only commits that descend from the reverted work can correct it. That also asks where their additions make up for a subtraction, and an unaware addition had hidden their sum.

**Tests.** `partly-held-commit-is-reverted-beside-a-subtraction`, `revert-passes-a-change-that-came-before-the-slip` and `TestChangeThatHadNotHeardOfASlipIsNotInTheWayOfItsRevert`.

**The cost.** A revert that meets a changed count looks up the ancestry of each later commit that tells of counts, once. That was not timed. A subtraction by somebody who had the slip still clashes, whatever it was for.
