# G64: a restore after a move holds rows that had landed

- **Found by** the second tester of the fixes of restores and carriers, a model.
- **How it shows.** The home was moved without force, and is later restored. Rows that had landed, and that come back from a stick, wait under a lock that came after them.
- **Cause.** `MustJudgeAgain` in `remote/former_home.go` can't tell such a `main` from a former home's. A stick doesn't say under which naming it was told of it.
- **What is mended.** What a laptop itself saw under the home's present naming is believed: see `restore-after-a-plain-move-holds-landed-rows`.
- **What failed.** One fix believed every lost `main` after a plain move. It let a revoked laptop's work in from an old home that had been restored (G72), so it was undone. Believing only on a home that has been recovered would leave that hole for when both are restored, and was not tried. A cure needs the naming on the stick.
- **Test.** That script with `CASE=stick`, which fails.

## Since 0.5.0

This is now the rule: such work is a fork, and takes one review.
