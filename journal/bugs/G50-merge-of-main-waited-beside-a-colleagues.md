# G50: a merge of `main` into another branch waited beside a colleague's

- **Found by** the simulation on fresh seeds, run by a model.
- **How it showed.** A member's settled merge waited whole, only because a colleague's merge of `main` waited there.
- **Cause.** A commit of the colleague's that had landed on `main` passed for her waiting work.
- **Fix.** What `main` has is left out of that search.
- **Tests.** `merge-of-main-waits-beside-a-colleagues`.
- **Cost.** None.
