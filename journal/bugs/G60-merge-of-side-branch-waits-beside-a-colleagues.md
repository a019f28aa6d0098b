# G60: a merge of a side branch into `main` waits because a colleague's does (open)

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** Ben merged `lab` and settled a clash. All of his sync waited, since Eve's waiting sync had merged `lab` too.
- **Cause.** Her commit on `lab` passes for her waiting work, which only she or a curator may settle.
- **Tests.** `merge-of-side-branch-waits-beside-a-colleagues`, which is expected to fail.

We weighed leaving out whatever another branch has. But any member can push a colleague's waiting commit to a new branch, and could then overrule it, as in G2. No fix was built.
