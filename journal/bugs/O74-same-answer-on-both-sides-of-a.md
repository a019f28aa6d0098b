# O74: equal answers on both sides of a restore clash (open)

**Found by** the second tester of the fixes of restores and carriers, a model. If a clash was settled alike before and after a restore, a later change to that row makes all of the lost `main` wait.

**Cause.** The two hosts held different parts of Caz's sync, so they share no split. The merge's bases are her recount and Dev's, which clash, and so the base of that cell is unknown. Equal sides still merge, but 50 and 55 don't. 0.3.0 has it too.

A cure would have to find each side's first answer to that clash, and take equal answers for the base. That changes every merge with two bases, to spare one question, and was not built.

**Test.** `operator/same-answer-on-both-sides-of-a-restore-clashes`, which is expected to fail.
