# O74: equal answers on both sides of a restore clash (open)

**Found by** the second tester of the fixes of restores and carriers, a model. If a clash was settled alike before and after a restore, a later change to that row makes all of the lost `main` wait.

**Cause.** It was not traced. 0.3.0 has it too.

No fix was tried.

**Test.** `operator/same-answer-on-both-sides-of-a-restore-clashes`, which is expected to fail.
