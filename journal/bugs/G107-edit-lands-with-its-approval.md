# G107: an edit landed with the approval that came before it

- **Found by** the tester of the guards, a model.
- **How it showed.** A curator approved a visit on a side branch. A member changed its birds there, and merged the branch into `main`. All landed. In G120, a member merged a curator's trial branch, and so lifted a lock.
- **Cause.** A commit was trusted by its author, whoever had chosen it for `main`.
- **Fix.** Whatever a member's merge brings is judged as her work. Such a merge is never a fast-forward if it brings a curator's commit. [The rule](../one-gate.md) has more.
- **Tests.** `side-branch-lands-an-edit-after-its-approval`, `member-lands-a-curators-trial-branch` and `TestEveryRoadHomeHasTheSameGate`.
- **Cost.** A curator's change to a definition waits if a member merges it into `main`.
