# O62: additions clashed after a restore of two holds

- **Found by** the tester of the fixes of restores, a model.
- **How it showed.** Two holds shared only some of their commits. Plain additions clashed, and `add` was refused.
- **Cause.** O47's rule knew only of work that both sides hold, or that both write again. Here one side had accepted the shared addition, and the other held it.
- **Fix.** It is [O61's](O61-accepted-addition-leaves-main-after-restore.md).
- **Tests.** `additions-clash-after-restore-of-two-holds` and `TestWorkThatWasHeldTwiceCountsOnce`.
- **Cost.** None was measured.
