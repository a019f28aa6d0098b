# M83: an answer to one value that many rows share took the square of their number

**Found by** the tester of the core, a model. The office made `ring` unique, and Ana wrote `none` in every row. `resolve --ours` took 3.4 s of the processor's time for 8,000 rows and 44 s for 24,000. 0.3.0 has it too.

**Cause.** Each conflict row looks its value up in the index, and its answer deletes the first entries. Those deletions lie over the stored tree, so each search stepped over all the earlier ones.

**Fix.** A cursor counts the deletions that it steps over. Once the searches of an open index have passed 262,144, `Rows.probe` folds the edits into its tree. 60,000 rows of one value then took 5.9 s, and as many in pairs 5.2 s, on a busy machine.

**What I rejected.** To search from the row's own key onwards would change which rival an answer puts back. It would also leave the searches for a neighbouring value, which step over the same deletions.

**Test.** `TestSearchesDoNotStepOverEveryDeletedEntryAgain`, which counts the steps.

**Cost.** Each fold writes chunks that nothing refers to once the statement has ended.
