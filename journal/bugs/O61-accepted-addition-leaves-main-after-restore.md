# O61: an accepted addition leaves `main` after a restore (open)

**Found by** the tester of the fixes of restores, a model. If a restore has made one addition wait twice and a curator accepts one hold, putting the other back takes the addition off `main` until she accepts that too.

**Cause.** From reading, `mergeRepeated` in `counts/held_twice.go` takes a side that both held the work and wrote it again for unchanged, so the other side's bare hold subtracts it. It is a case that O47's fix misses.

No fix was tried.

**Test.** `operator/accepted-addition-leaves-main-after-restore`, which is expected to fail.
