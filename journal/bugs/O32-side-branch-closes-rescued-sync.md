# O32: a side branch closed a rescued sync of main

- **Found by** the tester of the latest fixes of moves and recovery, a model.
- **How it showed.** A rescued sync of `main` stopped waiting, unreviewed, once somebody synced a side branch that had it.
- **Cause.** O30's fix closes a rescued branch when any shared branch gains its head. That is right only where the pack named no branch.
- **Fix.** A rescued sync has its own mark (see O31), and closes only when the branch that it named gains it. A putting back follows the same rule.
- **Tests.** `side-branch-closes-rescued-sync`.
- **Cost.** Not measured.
