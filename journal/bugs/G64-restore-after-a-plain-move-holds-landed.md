# G64: a restore after a plain move holds rows that had landed (open)

**Found by** the second tester of the fixes of restores and carriers, a model. If the home has ever moved, a restore can make rows that had landed wait under a lock that came later.

**Cause.** `JudgedPart` in `remote/former_home.go` asks only whether the home has moved, and not whether that was forced. It came with G51's fix, which we kept, since that bug let a revoked laptop's work in.

No fix was tried.

**Test.** `guards/restore-after-a-plain-move-holds-landed-rows`, which is expected to fail.
