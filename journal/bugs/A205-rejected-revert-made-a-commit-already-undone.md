# A205: a rejected revert made a commit "already undone"

The tester of field stories, a model, found it.

**How it showed.** A sheet's revert was rejected, and a colleague corrected one of its rows. The next revert was refused, though all of the sheet was there.

**The cause.** Any conflict row was taken as proof that the earlier revert was in effect.

**The fix.** A conflict row leads to that refusal only if the revert would change nothing else. And a revert doesn't count if a curator has rejected it, or some of its rows.

**What is left.** If the earlier revert lost by an answer, and every change of the commit clashes again, the refusal stays. It changes nothing, and the value can be typed.

**Tests.** `rejected-revert-makes-commit-already-undone`.

**The cost.** A second revert reads the rejections since the first.
