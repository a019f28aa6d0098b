# R107: `base` for two branches loses the base, and is then refused

- **Found by** the tester of the fixes of the review and of an index's fold, a model.
- **Rank** 3
- **How it shows.** The office, Ana and Ben each rename the weir. Both conflict rows list the base `weir`. `resolve --base` settles Ana's, and Ben's asks again with the base NULL. A second `resolve --base` exits 1: "has no one base: the sides' nearest ancestors disagree there". That is false, since all three started from one commit. The refusal also stops the call for every other row. It happens with `delete` conflicts too.
- **Promise.** P42 (the true base), and P40.
- **Cause.** Read from the code: after Ana's answer, ours equals the base, so Ben's change would merge cleanly. `turn.doubtVoidAnswers` (`conflict/series.go`) keeps it out by making the base unknown there. His answer `base` no longer fits that row, and `take` (`conflict/answer.go`) refuses it with `errNoOneBase`.
- **Script.** `reviews/base-for-two-branches-loses-the-base`
- **Likeliest cure.** Let a stored `base` count as `ours` where the base is only doubted, and ours equals the true one. List the true base in such a row.
- **Builds.** No regression: 0.3.0 and 3d332976 have it.

It is mended: see [cards.md](../cards.md).
