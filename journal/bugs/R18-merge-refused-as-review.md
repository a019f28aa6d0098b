# R18: a merge of a shared branch was refused as a review

- **Found by** the first pass of testers, each a model.
- **How it showed.** A review branch had the same head.
- **Cause.** The guard compared hashes alone.
- **Fix.** A source that is named as a shared branch, and is at its head, is no review.
- **Tests.** `merge-of-a-shared-branch-refused-as-a-review`.
- **Cost.** None.
