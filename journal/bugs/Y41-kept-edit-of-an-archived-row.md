# Y41: a kept edit of an archived row counted twice

- **Found by** the developer of the fix for [Y24](Y24-deleted-row-lives-on.md), a model.
- **How it showed.** The office moved its counts to an archive, while Ana corrected one. Her side of the `delete` conflict brought the row back, and the old count stayed in the archive, unnamed.
- **Cause.** That of Y24. The conflict knew only the deleting half of the move.
- **Fix.** The row and its copy are one tangle here too.
- **Tests.** `kept-edit-of-an-archived-row-counts-twice`, and `copies.story`.
- **Cost.** No answer writes her edit in the archive. The curator moves the row again.
- **Undone in part.** A copy from an earlier commit than the deletion stays, since it may be a backup. That case is Y67.
