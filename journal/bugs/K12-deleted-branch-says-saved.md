# K12: a sync of a deleted branch said `saved`, and could then fail

- **Found by** a later tester of the core, a model.
- **How it showed.** It printed "saved already", found the branch gone, and exited 6 when the link died.
- **Cause.** It went by the branches as last fetched.
- **Fix.** With nothing new on a branch other than `main`, it catches up before it says anything. A branch that is deleted in the very course of the sync is still sent again after `saved`.
- **Tests.** `sync-of-deleted-branch-says-saved-and-fails`.
- **Cost.** That `saved` comes after the download.
