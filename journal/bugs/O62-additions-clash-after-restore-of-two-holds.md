# O62: additions clash after a restore of two holds (open)

**Found by** the tester of the fixes of restores, a model. After a restore, two holds of overlapping work can make plain additions clash, and `add` is refused. Work the total out from `log --key`.

**Cause.** It was not traced. The two holds share only some commits, and the merge ends in the rule for left-out work that was built on. 0.3.0 has it too.

No fix was tried.

**Test.** `operator/additions-clash-after-restore-of-two-holds`, which is expected to fail.
