# R103: an addition on top of a held one clashes after the row was brought back

- **Found by** the tester of the fixes of the merge and the review, a model.
- **Rank** 3
- **How it shows.** The office deletes a row with a count of 1. Ana's +4 and Ben's +16 wait, and the curator takes `theirs`, which gives 21. Cy had Ben's work from a stick, and has added 64. He gets a clash of 21 with 81. `resolve --add` refuses, saying that one side has held or turned down work that the other's count holds. So either side loses an addition, and the curator must type 85. A review of one branch at a time ends alike. If Cy had Ana's work, 85 lands.
- **Promise.** P49.
- **Cause.** Not traced. The refusal suggests that `merge/counts` still takes Ben's addition for held or left out, since his branch merged with no answer.
- **Script.** `reviews/addition-on-a-held-one-clashes-once-the-row-is-back`
- **Likeliest cure.** Count a held addition as landed once its branch has merged cleanly. R64 may have the same cause.
- **Builds.** 0.3.0 and 3d332976 have it too.

It is open. There was no time to try a fix.
