# G74: the syncs on an old home's side branch arrived as one

- **Found by** the tester of the fixes of guards, a model.
- **How it showed.** Three small syncs had landed on `north`. After a forced move they were carried from the old home as one, and waited under `most-rows`, in the last author's name.
- **Cause.** `tipsAmong` took the parents only of merges that landed on `main`. It was a gap in the fix of O73, and was never released.
- **Fix.** `sideTips` also takes what landers merged along the branch's first parents. It leaves out what they merged on a branch that somebody then merged by hand, since that would be judged before the merge that accepts it.
- **Test.** `old-homes-side-branch-sums-its-syncs`.
- **Cost.** Each such sync is sent by itself. The time was not measured.
