# G66: a fast clock lets revoked work in from an old home (open)

**Found by** the second tester of the fixes of restores and carriers, a model. If an old home comes back after a forced move, a wrong clock on the curator's or the lander's laptop can let a revoked laptop's work there into the new home.

**Cause.** `stricterSince` in `remote/former_home.go` compares the time in the revoking commit with the old home's landings. It is what G51's fix leaves, and 0.3.0 doesn't have it.

No fix was tried.

**Test.** `guards/fast-clock-lets-revoked-work-in-from-an-old-home`, which is expected to fail.
