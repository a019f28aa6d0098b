# H3: a held row vanished after a restore

- **Found by** the first pass of testing, a model.
- **How it showed.** A laptop brought back the commit that takes the row out of `main`, but not its review branch.
- **Cause.** Neither a sync nor a push asked for that branch.
- **Fix.** Whenever the home's `main` gains the first commit of a split, and no branch has the second, the second is made again from the first. It has the same hash, so the real one changes nothing if it comes back too.
- **Tests.** `held-row-vanishes-after-restore`, `held-row-vanishes-after-adding-remote-again` and `TestAHoldsSecondCommitIsMadeAgainAsItWas`.
- **Cost.** None. The first fix dropped held changes of key: see [H30](H30-held-addition-counts-twice.md).
