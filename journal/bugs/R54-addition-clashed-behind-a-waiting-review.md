# R54: an addition to a held row clashed behind a review that waited

- **Found by** the tester of the core, a model.
- **How it showed.** Ben added to a held row before he heard of the hold. A curator's review of that row waited in its turn. His addition then clashed, and `add` was refused.
- **Cause.** The lander found a split only at a review branch's head, or behind its own joins. The curator's merge had advanced that branch, so his later work was not joined with the split.
- **Fix.** The lander knows of every split that a review branch has and the shared branch lacks.
- **Test.** `addition-to-held-row-clashes-behind-a-waiting-review`.
- **Cost.** Each batch walks the branches that wait whole, through the history's index. Not measured.
