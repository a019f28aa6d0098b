# O68: after a restore, a change to work that was accepted twice was undone

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** Two holds of one sync were both accepted, one on each side of a restore. A row that one side then deleted came back with the other, and an addition clashed.
- **Cause.** The fix of O61 took the held rows out of the base whenever both sides had a hold. The side that deleted the row then looked unchanged.
- **Fix.** The base is left alone if both holds have been reviewed.
- **Tests.** `deleted-row-returns-after-two-accepted-holds` and `TestChangeAfterBothHoldsWereAcceptedStands`.
- **Cost.** None.
