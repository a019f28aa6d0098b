# G76: accepting a lost side branch merged it into main

- **Found by** the tester of the fixes of sync, a model. It was a regression of G73's fix, and in no release.
- **How it showed.** After a restore, a forced move and a revocation, Ana's sync put back `north`, which had a row of the revoked laptop's. All of it waited, and the host had no `north`. `review --accept` then merged it into `main`, with her trial.
- **Cause.** A new branch whose first work waits is not made, and work that waits for a branch which the host lacks waits for `main`.
- **Fix.** If the names on a lost branch are going to hold it, `startAtFork` first makes the branch at the commit where it left `main`. The work then waits for that branch.
- **Why only then.** A branch that the host has applies its rules to all that is put back at once, so several small syncs could pass a limit together. A lost branch whose names pass still lands as a new one.
- **What is left.** A revoked laptop's own new branch, which no home had taken, still waits for `main`, and accepting it merges it there. That is older than G73's fix.
- **Test.** `guards/accepting-a-lost-side-branch-merges-it-into-main`.
- **Cost.** One more landing for each such branch. A curator reviews the work on that branch.
