# G21: after a restore, `verify --merges` accused honest people

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** Work that had landed while a lock was lifted, or whose author had been a curator then, was said to have passed a rule.
- **Cause.** What is put back is one move of `main`. The check that G17 added took the rules from its two ends, and the curators from before it.
- **Fix.** A commit is named only if it is a member's breach under every version of the rules that the move's commits have.
- **Tests.** `restore-makes-verify-accuse-honest-work`, `verify-accuses-new-curator-after-a-restore`.
- **Cost.** A breach goes unseen if it arrives with a commit whose rules allowed it.
