# G62: an old home's merge passes the new home's lock (open)

**Found by** the second tester of the fixes of restores and carriers, a model. Where names are not proved, a merge that an old home made after a forced move can pass the new home's locks.

**Cause.** From reading, `hasLanded` in `rules/suspects.go` believes any lander's merge while names are not proved. 0.3.0 has it too, and G51's fix misses it.

No fix was tried.

**Test.** `guards/old-homes-word-passes-a-lock-without-proved-names`, which is expected to fail.
