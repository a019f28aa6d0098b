# G48: a clash that is settled on a stick holds the crew's later work (open)

**Found by** the tester of the fixes of the guards, a model. If a member settles a colleague's clash on a stick and keeps the home's value, the crew's later syncs wait whole at home.

**Cause.** From reading, the colleague's sync is carried first and held, and `overwrittenHolds` in `split/overwritten.go` counts the answer as writing over it. It came with G2's fix, which we kept, since without it a member erases a waiting value in silence.

No fix was tried.

**Test.** `guards/clash-settled-on-a-stick-holds-the-crews-later-work`, which is expected to fail.
