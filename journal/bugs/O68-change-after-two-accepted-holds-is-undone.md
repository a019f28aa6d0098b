# O68: after a restore, a change to work that was accepted twice was undone

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** Two holds of one sync were both accepted, one on each side of a restore. A row that one side then deleted came back with the other, and an addition clashed.
- **Cause.** The fix of O61 took the held rows out of the base whenever both sides had a hold. The side that deleted the row then looked unchanged.
- **Fix.** A row of the base is left alone if both sides have accepted it (`merge/held_twice_accepted.go`).
- **Tests.** `deleted-row-returns-after-two-accepted-holds`, `TestChangeAfterBothHoldsWereAcceptedStands` and `TestWorkThatIsHeldOnceMoreTakesNothingBack`.
- **Cost.** A merge of two such holds reads their rows once more. That was not timed.

The first fix asked only whether each side had the second commit of its split. But a side also has that when its author went on from it and was held again. That brought O61 back, and accepted rows left `main`.
