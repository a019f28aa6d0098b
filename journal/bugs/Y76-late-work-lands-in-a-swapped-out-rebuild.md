# Y76: late work landed in a rebuild that was swapped out

- **Found by** a tester of the fixes, a model.
- **How it showed.** The office swapped the names back. Late work landed in the discarded copy, unasked.
- **Cause.** The merge knew a copy only in one direction, and the kept original had a new ID.
- **Fix.** That of [Y65](Y65-late-row-lands-in-a-cleared-season.md).
- **Tests.** `late-work-lands-in-a-rebuild-that-was-swapped-out`.
- **Cost.** The discarded copy keeps the history, so the curator must move the work with SQL.
