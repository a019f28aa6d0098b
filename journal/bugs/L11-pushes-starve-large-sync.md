# L11: pushes starved a very large sync

- **Found by** the first pass of testing, a model.
- **How it showed.** While `main` got a push every two seconds, the lander merged a large sync again and again.
- **Cause.** Each push moved the branch under the merge.
- **Fix.** The manifest says that the lander has a large entry to merge, and a push that would move a branch waits until it has not.
- **Tests.** `large-sync-starves-beside-pushes`.
- **Cost.** Such a push waits for that merge, and is then mostly refused as no fast-forward.
