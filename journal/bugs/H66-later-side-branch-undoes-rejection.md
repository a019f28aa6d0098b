# H66: rejected rescued work landed if its author had a later side branch on a stick

- **Found by** the second tester of the fixes of restores and carriers, a model.
- **How it showed.** Ben pushed a commit to `main`, started `north` from there, and pushed that to the stick. After a recovery the curator rejected the rescued commit. His next sync put it on `main`, and he was not told.
- **Cause.** Since the fix of H64, a commit that a carrier's side branch or a lost one reaches was taken to have been made there. A branch that was started later reaches it too.
- **Fix.** Those branches count only if the laptop did not see the commit on the home's lost `main`.
- **Tests.** `side-branch-on-stick-undoes-rejection-of-rescued-work`.
- **Cost.** A side branch that was fast-forwarded into the home's `main` before the loss counts as pushed to `main`, so the rejection stands, as it did before the fix of H64. Time was not measured.

At first a side branch that the host itself had still counted. One whose name sorts before `main` is put back first, and so undid the rejection. The same test now goes for every side branch: see `side-branch-at-home-undoes-rejection-of-rescued-work`.
