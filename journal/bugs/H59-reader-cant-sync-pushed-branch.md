# H59: a reader could not sync a branch that was pushed to a carrier

- **Found by** the tester of the fixes of restores, a model.
- **How it showed.** With a key that can't write, each sync of that branch exited 1.
- **Cause.** Since the fix of H53, a sync fails if the carrier doesn't record the branch's tip, whoever made the work.
- **Fix.** A refusal counts only if the branch has a commit by this laptop's author that the carrier's `main` lacks.
- **Tests.** `reader-cant-sync-a-branch-pushed-to-a-carrier`.
- **Cost.** Such a reader's sync makes one write that is refused.
