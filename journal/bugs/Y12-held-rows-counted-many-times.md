# Y12: a crew's held rows were counted many times

- **Found by** the tester of a season's work, a model.
- **How it showed.** Where branches contained each other, `review` told of 6 new rows where there were 3, and `members` did the like.
- **Cause.** Each branch was compared with `main` alone.
- **Fix.** `trail_held`, the counts of held rows and the sum of a review leave out what a contained branch has. `review --list` still tells all that taking a branch would do.
- **Test.** `crews-held-rows-are-counted-many-times`.
- **Cost.** A walk over the commits of each branch that is no plain split.
