# G78: a new branch that waits is said to hold every row of the survey

- **Found by** the tester of the fixes of sync, a model.
- **How it shows.** The survey has 100 rows. A revoked laptop starts `north` and adds two. Its sync says "saved for review on review/north/…, under the survey's rules: 107 rows". `review --list` says 2, as does the same sync on `main`. Since G73's fix, an honest laptop that puts back a lost branch is told such a number too.
- **Promise.** A sync says truly what waits.
- **Cause.** Not traced to the line. `Batch.decide` in internal/remote/land/merging/hold.go reports `out.Rows`. For a branch that the host lacks, that seems to be counted from an empty database, with the rows of the rules and members.
- **Script.** `guards/held-new-branch-counts-the-whole-survey.sh`.
- **Likeliest cure.** Count from the last commit that `main` has.
- **Builds.** 3d332976 and 0.3.0 have it.
- **Rank** 4.

It was open in 0.4.0. There was no time to try a fix.

## Since 0.5.0

It went with its feature: see [one judge](../one-judge.md).
