# G59: work that waited whole on an old home landed at the new one

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** A row waited under a lock that was lifted later. When it was carried from the old home, it landed unseen. Rows that had landed just before a lock waited under it.
- **Cause.** Both went as new work, and were judged by the last rules. A sync that waits whole has no mark of its rule.
- **Fix.** A former home's review branch with such a sync goes home as that review branch. The landed rows are put back with the old home's `main`, by the fix of O67.
- **Tests.** `work-that-waited-whole-on-old-home-lands`, with both cases.
- **Cost.** None was measured.

After a forced move to an empty host, the old home is no copy of the new one, and its landed syncs are still judged again, one by one. They may wait. That case was not tried.
