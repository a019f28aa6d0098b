# G20: a member with no work on `main` could not delete a branch or share a tag

- **Found by** the tester of landing and format 4, a model, and by the promise checker. The fix of G5 brought it in, and no release had it.
- **How it showed.** Both pushes were refused as from a laptop that is not admitted, and the advice to sync didn't help.
- **Cause.** The gate asked only the members of `main`. A laptop is listed by its first commit, on whichever branch that is made, and one that only reads is never listed.
- **Fix.** The gate also counts joins on other branches, and an invitation that this laptop has taken, unless that is revoked or another laptop has used it.
- **Tests.** `member-cant-delete-branch-or-share-tag` and `reader-cant-share-tag`.
- **Cost.** None.
