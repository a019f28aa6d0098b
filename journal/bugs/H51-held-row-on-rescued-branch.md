# H51: an ordinary held row waited on a rescued branch

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it showed.** A sync put a colleague's rescued work on `main`, and one of its own rows clashed. That row waited under the rescued name, which a plain `review` passes over.
- **Cause.** A hold went on with any review branch that its sync built on.
- **Fix.** It doesn't go on with a rescued branch whose work has landed. That branch is closed.
- **Tests.** `held-row-on-rescued-branch-is-skipped-by-review`.
- **Cost.** None is known, and none was measured.
