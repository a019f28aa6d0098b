# R47: the merge of a local branch was refused as a review

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** `merge lab` was refused where `merge origin/lab` opened.
- **Cause.** A shared branch was known only by a name with a remote in it.
- **Fix.** A local branch counts too, if it is where the shared one of its name is.
- **Tests.** `merge-of-a-local-branch-refused-as-a-review`.
- **Cost.** None.
